#include "net/event_loop.h"

#include <algorithm>
#include <ctime>

namespace chainps {
namespace {

// Input budgets of one iteration. A chain link gets no larger one: a server that favoured its work as a tail would
// starve the tails of the ranges that it heads, and the ring would alternate between idle and overloaded servers.
constexpr size_t kConnectionBudgetBytes = 256 * kKiB;
constexpr size_t kAllClientsBudgetBytes = 1 * kMiB;
/// A server tells thousands of clients of a new map at once. Writing to all of them would delay its heartbeats and
/// links by hundreds of milliseconds, which looks like a fault.
constexpr size_t kMaxWritesPerFlush = 256;
/// A little less than the window with which Linux starts a connection.
constexpr size_t kMinReceiveWindowBytes = 48 * kKiB;
/// A close that outlasted a partition would make Linux cache a round trip of seconds for the peer's machine, and derive
/// the first retransmission timeout of new connections from it.
constexpr Duration kCloseTimeout = 500ms;
/// Such a cluster may get thousands of clients, and their first connections open before anybody can count them. With
/// few clients, a connection's retransmission timeout falls to the short one within about ten round trips.
constexpr size_t kMinLargeServerCount = 128;

std::mt19937_64 create_random_engine() {
  const Secret entropy = generate_secret();
  std::seed_seq seed(entropy.begin(), entropy.end());
  return std::mt19937_64(seed);
}

}  // namespace

EventLoop::EventLoop(const Credentials& credentials)
    : tasks_(std::make_shared<TaskQueue>(poller_)),
      connector_(credentials, poller_, tasks_,
                 {std::bind_front(&EventLoop::attach_channel, this),
                  [this](ConnectionId id, CloseReason reason) { fail_connection(id, ConnectionFailure(reason)); }}),
      random_engine_(create_random_engine()),
      is_worker_(credentials.is_worker) {}

EventLoop::~EventLoop() {
  tasks_->take_tasks();  // What they own may still call this loop from its destructor.
  for (const auto& [id, connection] : connections_) {
    connection->flush_frames();
    connection->detach_socket().close_orderly();
  }
}

void EventLoop::run() {
  while (!std::exchange(is_stopping_, false)) run_iteration(Duration::max());
}

void EventLoop::run_iteration(Duration max_wait) {
  const auto [wait_start_time, wait_deadline] = wait_for_events(max_wait);
  const TimePoint now = iteration_time_.emplace(TimePoint::clock::now());
  idle_time_ += std::max(std::min(now, wait_deadline) - wait_start_time, Duration{});
  handle_events();
  tasks_->run_tasks();
  connector_.run_due_attempts(now);
  if (stall_check_time_ <= now) close_stalled_connections();
  timers_.run_due_timers(now);
  flush_connections();
  iteration_time_.reset();
}

std::pair<TimePoint, TimePoint> EventLoop::wait_for_events(Duration max_wait) {
  has_all_ready_events_ = false;
  if (!unhandled_events_.empty()) return {};
  flush_connections();  // Frames may have been sent between iterations.
  const TimePoint now = TimePoint::clock::now();
  // No request waits for the stall check of an idle worker, so the check may share the wake-up of the next call.
  const Duration stall_check_slack = is_idle_worker() ? StallDetector::kCheckInterval : Duration{};
  TimePoint deadline = std::min(timers_.get_next_deadline(), connector_.get_next_deadline());
  deadline = std::min(deadline - stall_check_slack, stall_check_time_) + stall_check_slack;
  deadline = std::min(deadline, link_write_deadline_);
  deadline = unflushed_connections_.empty() ? now + std::min(max_wait, deadline - now) : now;

  if (is_idle_worker()) {
    unhandled_events_ = poller_.wait_idle_until(deadline);
  } else if (const Duration delay = reply_polls_.get_poll_delay(now); is_worker_ && delay > Duration{}) {
    tasks_->wait_for_task(std::min(now + delay, deadline));
    unhandled_events_ = poller_.wait_until(now);
  } else {
    unhandled_events_ = poller_.wait_until(deadline);
  }
  has_all_ready_events_ = unhandled_events_.size() < Poller::kMaxEvents;
  return {now, deadline};
}

bool EventLoop::is_idle_worker() const { return is_worker_ && !reply_polls_.has_requests(); }

void EventLoop::handle_events() {
  const auto take_event = [this] { return std::exchange(unhandled_events_, unhandled_events_.subspan(1)).front(); };
  for (size_t client_bytes = 0; !unhandled_events_.empty() && client_bytes < kAllClientsBudgetBytes;) {
    if (const epoll_event event = take_event(); event.data.u64 >= HandshakePool::kFirstToken) {
      connector_.handle_event(event.data.u64);
    } else if (const auto watch = watches_.find(WatchId{event.data.u64}); watch != watches_.end()) {
      const auto handle_event = watch->second.handle_event;  // It may remove its watch, hence the copy.
      handle_event();
    } else {
      client_bytes += serve_connection(ConnectionId{event.data.u64}, event.events);
    }
  }
  if (has_all_ready_events_ && unhandled_events_.empty()) return;
  // The event of a chain link may be queued behind thousands of others. Handlers may change the list, hence the copy.
  for (const ConnectionId link : std::vector(chain_links_)) serve_connection(link, EPOLLIN | EPOLLOUT);
}

/// Returns the number of bytes that count against kAllClientsBudgetBytes.
size_t EventLoop::serve_connection(ConnectionId id, uint32_t events) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return 0;
  if ((events & EPOLLOUT) != 0) {
    unflushed_connections_.push_back(id);
    reply_polls_.record_full_socket();
  }
  if (events == EPOLLOUT) return 0;
  try {
    const std::shared_ptr connection = entry->second;
    const size_t byte_count = connection->receive_frames(kConnectionBudgetBytes);
    if (byte_count >= kMinReceiveWindowBytes) reply_polls_.record_full_socket();
    if (!connection->is_chain_link()) return byte_count;
  } catch (const ConnectionFailure& failure) {
    // An open connection that times out after a firewall's ICMP error reports ECONNREFUSED too.
    const bool is_refused = failure.get_reason() == CloseReason::kRefused;
    fail_connection(id, is_refused ? ConnectionFailure(CloseReason::kBroken) : failure);
  }
  return 0;
}

void EventLoop::flush_connections() {
  if (unflushed_connections_.empty() && link_write_deadline_ == TimePoint::max()) return;
  link_write_deadline_ = TimePoint::max();
  for (const ConnectionId link : chain_links_) {
    const TimePoint deadline = connections_.at(link)->flush_due_frames(TimePoint::clock::now());
    link_write_deadline_ = std::min(link_write_deadline_, deadline);
  }
  const size_t write_count =
      is_worker_ ? unflushed_connections_.size() : std::min(unflushed_connections_.size(), kMaxWritesPerFlush);
  for (const ConnectionId id : std::span(unflushed_connections_).first(write_count)) {
    Connection* connection = find_connection(id);
    if (connection != nullptr && !connection->is_chain_link()) connection->flush_frames();
  }
  unflushed_connections_.erase(unflushed_connections_.begin(),
                               unflushed_connections_.begin() + static_cast<ptrdiff_t>(write_count));
}

void EventLoop::schedule_stall_check() {
  if (stall_check_time_ == TimePoint::max()) stall_check_time_ = get_time() + StallDetector::kCheckInterval;
}

void EventLoop::close_stalled_connections() {
  stall_check_time_ = TimePoint::max();
  std::vector<ConnectionId> stalled_connections;
  for (const auto& [id, connection] : connections_) {
    if (connection->detect_stall()) stalled_connections.push_back(id);
    if (connection->is_waiting_for_peer()) schedule_stall_check();
  }
  for (const ConnectionId id : stalled_connections) {
    fail_connection(id, ConnectionFailure(CloseReason::kBroken, "the peer does not respond"));
  }
}

void EventLoop::stop() {
  post([this] { is_stopping_ = true; });
}

void EventLoop::post(std::function<void()> task) { tasks_->post_task(std::move(task)); }

void EventLoop::adopt_channel(Channel channel, ConnectionHandler& handler) {
  post([this, &handler, channel = std::make_shared<Channel>(std::move(channel))] {
    attach_channel(add_connection(handler), std::move(*channel));
  });
}

std::shared_ptr<Connection> EventLoop::release_connection(ConnectionId id) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end() || !entry->second->is_open()) return nullptr;
  std::shared_ptr<Connection> connection = std::move(entry->second);
  connections_.erase(entry);
  connection->leave_loop();
  return connection;
}

void EventLoop::adopt_connection(const std::shared_ptr<Connection>& connection, ConnectionHandler& handler) {
  const ConnectionId id = connection->get_id();
  connections_.emplace(id, connection);
  schedule_stall_check();
  if (connection->join_loop(handler, poller_, arena_)) return;
  post([this, id] {
    fail_connection(id, ConnectionFailure(CloseReason::kBroken, "epoll cannot watch another socket"));
  });
}

EventLoop::WatchId EventLoop::watch_descriptor(int descriptor, std::function<void()> handle_event) {
  const WatchId id{++last_connection_id_};
  if (!poller_.add_descriptor(descriptor, to_underlying(id))) throw_errno("epoll cannot watch another socket");
  watches_[id] = {descriptor, std::move(handle_event)};
  return id;
}

void EventLoop::set_watch_output(WatchId id, bool is_enabled) {
  poller_.set_events(watches_.at(id).descriptor, to_underlying(id), is_enabled ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void EventLoop::remove_watch(WatchId id) {
  poller_.remove_descriptor(watches_.at(id).descriptor);
  watches_.erase(id);
}

ConnectionId EventLoop::open_connection(const Endpoint& endpoint, ConnectionHandler& handler) {
  const ConnectionId id = add_connection(handler);
  connector_.add_attempt(id, endpoint);
  return id;
}

void EventLoop::close_connection(ConnectionId id) {
  if (Connection* connection = find_connection(id)) {
    connection->flush_frames();
    remove_connection(id).close_orderly(kCloseTimeout);
  }
}

void EventLoop::set_timeout_factor(ConnectionId id, uint32_t factor) {
  if (Connection* connection = find_connection(id)) connection->set_timeout_factor(factor);
  if (factor > 1) Socket::set_long_initial_timeouts(true);
}

void EventLoop::set_server_count(size_t server_count) {
  if (server_count >= kMinLargeServerCount) Socket::set_long_initial_timeouts(true);
}

void EventLoop::set_send_mode(ConnectionId id, SendMode mode) {
  if (Connection* connection = find_connection(id)) {
    connection->set_send_mode(mode);
    std::erase(chain_links_, id);
    if (connection->is_chain_link()) chain_links_.push_back(id);
  }
}

void EventLoop::queue_frames(ConnectionId id, std::span<Buffer> frames, Duration write_interval) {
  if (reply_polls_.has_requests()) reply_polls_.record_output(get_time());
  Connection* connection = find_connection(id);
  if (connection != nullptr && connection->send_frames(frames, write_interval)) unflushed_connections_.push_back(id);
  schedule_stall_check();
}

void EventLoop::expect_input(ConnectionId id) {
  if (Connection* connection = find_connection(id)) connection->expect_input();
  schedule_stall_check();
}

size_t EventLoop::get_queued_bytes(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection != nullptr ? connection->get_queued_bytes() : 0;
}

PathStatistics EventLoop::get_path_statistics(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection != nullptr && connection->is_open() ? connection->get_path_statistics() : PathStatistics{};
}

uint32_t EventLoop::get_protocol_version(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection != nullptr && connection->is_open() ? connection->get_protocol_version() : 0;
}

ThreadTimes EventLoop::get_thread_times() const {
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  return {TimePoint::clock::now() - start_time_ - idle_time_, cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns};
}

uint64_t EventLoop::get_transferred_bytes() const { return Socket::get_thread_transferred_bytes(); }

Connection* EventLoop::find_connection(ConnectionId id) const {
  const auto entry = connections_.find(id);
  return entry != connections_.end() ? entry->second.get() : nullptr;
}

ConnectionId EventLoop::add_connection(ConnectionHandler& handler) {
  const ConnectionId id{++last_connection_id_};
  connections_.emplace(id, std::make_shared<Connection>(id, handler, poller_, arena_));
  return id;
}

Socket EventLoop::remove_connection(ConnectionId id) {
  Socket socket = connections_.at(id)->detach_socket();
  connections_.erase(id);
  connector_.cancel_attempt(id);
  std::erase(chain_links_, id);
  return socket;
}

void EventLoop::attach_channel(ConnectionId id, Channel channel) {
  Connection* connection = find_connection(id);
  if (connection == nullptr) return;
  if (connection->attach_channel(std::move(channel))) {
    connection->get_handler().handle_open(id);
  } else {
    fail_connection(id, ConnectionFailure(CloseReason::kBroken, "epoll cannot watch another socket"));
  }
}

void EventLoop::fail_connection(ConnectionId id, const ConnectionFailure& failure) {
  const Connection* connection = find_connection(id);
  if (connection == nullptr) return;
  ConnectionHandler& handler = connection->get_handler();
  failure_log_.record_failure(remove_connection(id).get_peer_address().to_string(), failure);
  handler.handle_close(id, failure.get_reason());
}

TimePoint EventLoop::get_time() const { return iteration_time_ ? *iteration_time_ : TimePoint::clock::now(); }
Duration EventLoop::get_wall_time() const { return std::chrono::system_clock::now().time_since_epoch(); }
uint64_t EventLoop::generate_random() { return random_engine_(); }
TimerId EventLoop::create_timer(std::function<void()> callback) { return timers_.create_timer(std::move(callback)); }
void EventLoop::set_timer(TimerId timer, TimePoint deadline) { timers_.set_timer(timer, deadline); }
void EventLoop::destroy_timer(TimerId timer) { timers_.destroy_timer(timer); }

}  // namespace chainps
