#include "client/threaded_transport.h"

#include <algorithm>
#include <future>
#include <mutex>
#include <variant>

#include "base/log.h"
#include "base/scoped_signal_block.h"
#include "net/openssl_setup.h"

namespace chainps {
namespace {
/// Until then, each small call pays for two more wake-ups. A move takes about as long as a few of those.
constexpr Duration kConnectionReturnDelay = 100ms;
}  // namespace

/// The events of the moved connections, on their way from the helpers to the loop's thread.
class ThreadedTransport::Inbox final : public ConnectionHandler, public std::enable_shared_from_this<Inbox> {
 public:
  using Event = std::pair<ConnectionId, std::variant<Buffer, CloseReason>>;

  explicit Inbox(ThreadedTransport& transport) : transport_(transport) {}

  void handle_frame(ConnectionId connection, Buffer frame) override { add_event({connection, std::move(frame)}); }
  void handle_close(ConnectionId connection, CloseReason reason) override { add_event({connection, reason}); }

  std::vector<Event> take_events() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(events_, {});
  }

 private:
  void add_event(Event event) {
    std::unique_lock lock(mutex_);
    events_.push_back(std::move(event));
    if (events_.size() > 1) return;
    lock.unlock();
    transport_.loop_.post([weak_inbox = weak_from_this()] {
      if (const auto inbox = weak_inbox.lock()) inbox->transport_.deliver_events();
    });
  }

  ThreadedTransport& transport_;
  std::mutex mutex_;
  std::vector<Event> events_;
};

struct ThreadedTransport::Helper {
  ~Helper() { loop.stop(); }

  EventLoop loop{Credentials{}};  // It opens no connection.
  std::jthread thread{[this] {
    loop.run();
    release_openssl_thread_state();
  }};
};

ThreadedTransport::ThreadedTransport(EventLoop& loop, size_t max_helper_count)
    : loop_(loop), max_helper_count_(max_helper_count), inbox_(std::make_shared<Inbox>(*this)) {}

ThreadedTransport::~ThreadedTransport() = default;

void ThreadedTransport::begin_bulk_transfer(std::span<const ConnectionId> connections) {
  ++bulk_transfer_count_;
  return_timer_.cancel();
  connections_to_move_.insert(connections_to_move_.end(), connections.begin(), connections.end());
  move_timer_.fire_within(0s);
}

void ThreadedTransport::end_bulk_transfer() {
  if (--bulk_transfer_count_ == 0) return_timer_.fire_within(kConnectionReturnDelay);
}

ThreadedTransport::Helper* ThreadedTransport::find_helper(ConnectionId id) const {
  const auto position = moved_connections_.find(id);
  return position != moved_connections_.end() ? position->second.helper : nullptr;
}

template <class Function>
void ThreadedTransport::post_to_owner(ConnectionId id, Function function) {
  Helper* helper = find_helper(id);
  if (helper == nullptr) return function(loop_);
  helper->loop.post([helper, function = std::move(function)]() mutable { function(helper->loop); });
}

// A helper never waits for another thread, so it answers within one iteration of its loop.
template <class Function>
auto ThreadedTransport::query_owner(ConnectionId id, const Function& function) const {
  Helper* helper = find_helper(id);
  if (helper == nullptr) return function(loop_);
  const auto promise = std::make_shared<std::promise<decltype(function(loop_))>>();
  auto result = promise->get_future();
  helper->loop.post([&function, helper, promise] { promise->set_value(function(helper->loop)); });
  return result.get();
}

void ThreadedTransport::close_connection(ConnectionId id) {
  post_to_owner(id, [id](EventLoop& loop) { loop.close_connection(id); });
  moved_connections_.erase(id);
}

void ThreadedTransport::set_send_mode(ConnectionId id, SendMode mode) {
  post_to_owner(id, [id, mode](EventLoop& loop) { loop.set_send_mode(id, mode); });
}

void ThreadedTransport::set_timeout_factor(ConnectionId id, uint32_t factor) {
  post_to_owner(id, [id, factor](EventLoop& loop) { loop.set_timeout_factor(id, factor); });
}

void ThreadedTransport::send_frames(ConnectionId id, std::span<Buffer> frames) {
  if (find_helper(id) == nullptr) return loop_.send_frames(id, frames);
  std::vector<Buffer> owned_frames(std::move_iterator(frames.begin()), std::move_iterator(frames.end()));
  post_to_owner(id, [id, frames = std::move(owned_frames)](EventLoop& loop) mutable { loop.send_frames(id, frames); });
}

void ThreadedTransport::expect_input(ConnectionId id) {
  post_to_owner(id, [id](EventLoop& loop) { loop.expect_input(id); });
}

size_t ThreadedTransport::get_queued_bytes(ConnectionId id) const {
  return query_owner(id, [id](const EventLoop& loop) { return loop.get_queued_bytes(id); });
}

PathStatistics ThreadedTransport::get_path_statistics(ConnectionId id) const {
  return query_owner(id, [id](const EventLoop& loop) { return loop.get_path_statistics(id); });
}

uint32_t ThreadedTransport::get_protocol_version(ConnectionId id) const {
  return query_owner(id, [id](const EventLoop& loop) { return loop.get_protocol_version(id); });
}

ThreadedTransport::Helper* ThreadedTransport::select_helper() {
  const auto count_connections = [this](const std::unique_ptr<Helper>& helper) {
    return std::ranges::count(moved_connections_, helper.get(), [](const auto& entry) { return entry.second.helper; });
  };
  const auto emptiest = std::ranges::min_element(helpers_, {}, count_connections);
  Helper* helper = emptiest != helpers_.end() ? emptiest->get() : nullptr;
  if (helpers_.size() >= max_helper_count_ || (helper != nullptr && count_connections(*emptiest) == 0)) return helper;
  try {
    const ScopedSignalBlock signal_block;
    return helpers_.emplace_back(std::make_unique<Helper>()).get();
  } catch (const std::exception& error) {
    max_helper_count_ = helpers_.size();
    write_warning("large calls use {} I/O threads, because another cannot start: {}", helpers_.size(), error.what());
    return helper;
  }
}

void ThreadedTransport::move_connections() {
  for (const ConnectionId id : std::exchange(connections_to_move_, {})) {
    if (moved_connections_.contains(id)) continue;
    Helper* helper = select_helper();
    if (helper == nullptr) return;
    std::shared_ptr<Connection> connection = loop_.release_connection(id);
    if (!connection) continue;
    moved_connections_[id] = {helper, &connection->get_handler()};
    post_to_owner(id, [this, connection](EventLoop& loop) { loop.adopt_connection(connection, *inbox_); });
  }
}

// Invariant: a handler receives the frames of a connection in order. So the loop reads a returned connection only after
// it has delivered all that the helper had read, which this function does before the loop's next read.
void ThreadedTransport::return_connections() {
  std::vector<std::pair<ConnectionId, std::shared_ptr<Connection>>> connections;
  for (const auto& [id, moved] : moved_connections_)
    connections.emplace_back(id, query_owner(id, [id](EventLoop& loop) { return loop.release_connection(id); }));
  for (auto& [id, connection] : connections) {
    moved_connections_.at(id).helper = nullptr;
    // Without one, it has closed, and that event is in the inbox.
    if (connection) loop_.adopt_connection(connection, *moved_connections_.at(id).handler);
  }
  deliver_events();
  moved_connections_.clear();
}

void ThreadedTransport::deliver_events() {
  for (auto& [id, event] : inbox_->take_events()) {
    const auto position = moved_connections_.find(id);
    if (position == moved_connections_.end()) continue;  // The handler has closed it.
    ConnectionHandler& handler = *position->second.handler;
    if (Buffer* frame = std::get_if<Buffer>(&event)) {
      handler.handle_frame(id, std::move(*frame));
    } else {
      moved_connections_.erase(position);
      handler.handle_close(id, std::get<CloseReason>(event));
    }
  }
}

}  // namespace chainps
