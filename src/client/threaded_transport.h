#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <memory>
#include <vector>

#include "net/event_loop.h"

namespace chainps {

/// The clients' view of their event loop. During large calls, helper threads encrypt, send, receive and decrypt for
/// their connections. The session still runs on the loop's thread alone, and sees the same connections with the same
/// order of frames, so the protocol is the one that the simulator runs. Without large calls there is no thread and no
/// hand-over.
///
/// Use and destroy it on the loop's thread, after its connections are closed.
class ThreadedTransport final : public Transport {
 public:
  ThreadedTransport(EventLoop& loop, size_t max_helper_count);
  ~ThreadedTransport() override;

  /// Moves `connections` to the helpers, before the loop next writes. All return shortly after the last transfer's end.
  void begin_bulk_transfer(std::span<const ConnectionId> connections) override;
  void end_bulk_transfer() override;
  [[nodiscard]] size_t get_moved_connection_count() const { return moved_connections_.size(); }

  ConnectionId open_connection(const Endpoint& endpoint, ConnectionHandler& handler) override {
    return loop_.open_connection(endpoint, handler);
  }
  void prefetch_address(const Endpoint& endpoint) override { loop_.prefetch_address(endpoint); }
  void close_connection(ConnectionId id) override;
  void set_send_mode(ConnectionId id, SendMode mode) override;
  void set_timeout_factor(ConnectionId id, uint32_t factor) override;
  void set_server_count(size_t server_count) override { loop_.set_server_count(server_count); }
  void send_frame(ConnectionId id, Buffer frame) override { send_frames(id, {&frame, 1}); }
  void send_frames(ConnectionId id, std::span<Buffer> frames) override;
  void expect_input(ConnectionId id) override;
  void add_pending_request(size_t row_bytes) override { loop_.add_pending_request(row_bytes); }
  void remove_pending_request() override { loop_.remove_pending_request(); }
  [[nodiscard]] size_t get_queued_bytes(ConnectionId id) const override;
  [[nodiscard]] PathStatistics get_path_statistics(ConnectionId id) const override;
  [[nodiscard]] uint32_t get_protocol_version(ConnectionId id) const override;
  [[nodiscard]] uint64_t get_transferred_bytes() const override { return loop_.get_transferred_bytes(); }
  [[nodiscard]] TimePoint get_time() const override { return loop_.get_time(); }
  [[nodiscard]] Duration get_wall_time() const override { return loop_.get_wall_time(); }
  uint64_t generate_random() override { return loop_.generate_random(); }
  TimerId create_timer(std::function<void()> callback) override { return loop_.create_timer(std::move(callback)); }
  void set_timer(TimerId timer, TimePoint deadline) override { loop_.set_timer(timer, deadline); }
  void destroy_timer(TimerId timer) override { loop_.destroy_timer(timer); }

 private:
  class Inbox;
  struct Helper;

  struct MovedConnection {
    Helper* helper = nullptr;
    ConnectionHandler* handler = nullptr;
  };

  /// Returns null if `id` is on the loop, or closed.
  [[nodiscard]] Helper* find_helper(ConnectionId id) const;
  /// Calls `function` with the loop that has the connection, on that loop's thread.
  template <class Function>
  void post_to_owner(ConnectionId id, Function function);
  /// The same, but waits for the result.
  template <class Function>
  auto query_owner(ConnectionId id, const Function& function) const;
  /// Returns the one with the fewest connections, or null if none can be started.
  Helper* select_helper();
  void move_connections();
  void return_connections();
  void deliver_events();

  EventLoop& loop_;
  size_t max_helper_count_;
  std::shared_ptr<Inbox> inbox_;
  std::vector<std::unique_ptr<Helper>> helpers_;
  boost::unordered_flat_map<ConnectionId, MovedConnection> moved_connections_;
  std::vector<ConnectionId> connections_to_move_;
  size_t bulk_transfer_count_ = 0;
  // A connection cannot move during a call of its handler, and timers run outside those.
  Timer move_timer_{loop_, [this] { move_connections(); }};
  Timer return_timer_{loop_, [this] { return_connections(); }};
};

}  // namespace chainps
