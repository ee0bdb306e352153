#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "net/connection.h"
#include "net/connector.h"
#include "net/credentials.h"
#include "net/reply_poll_schedule.h"
#include "net/timer_queue.h"
#include "wire/transport.h"

namespace chainps {

/// The Transport of real processes: authenticated TCP connections and timers on epoll.
///
/// post() and stop() are thread-safe. Call the other methods on the loop's thread, or while no thread runs the loop.
/// fork() closes the child's copies of all sockets. The child must neither use nor destroy an inherited loop.
class EventLoop final : public Transport {
 public:
  enum class WatchId : uint64_t {};

  explicit EventLoop(const Credentials& credentials);
  /// Closes the connections without calling their handlers, and drops the tasks that have not run.
  ~EventLoop() override;

  /// Runs iterations until stop(). It may be called again afterwards.
  void run();
  /// Waits at most `max_wait` for an event, handles input and posted tasks, runs the due timers, then writes.
  void run_iteration(Duration max_wait);
  /// Makes the current or next run() return, after the tasks posted so far.
  void stop();
  /// See Poller.
  void set_polling_interval(Duration interval) { poller_.set_polling_interval(interval); }
  /// Runs `task` on the loop's thread. Tasks run in the order of posting.
  void post(std::function<void()> task);
  /// Thread-safe. Takes over a connection that a Listener has accepted.
  void adopt_channel(Channel channel, ConnectionHandler& handler);
  /// Removes an open connection for adopt_connection(), and otherwise returns null. No handler may be running.
  std::shared_ptr<Connection> release_connection(ConnectionId id);
  /// The connection keeps its id, which this loop must not have given to another. It is no chain link.
  void adopt_connection(const std::shared_ptr<Connection>& connection, ConnectionHandler& handler);
  /// Blocks on DNS, for a caller whose timeout must not include it. Throws kInvalidArgument.
  void resolve_addresses(std::span<const std::string> addresses) {
    connector_.get_names().resolve_addresses(addresses);
  }

  /// Calls `handle_event` in each iteration in which `descriptor`, which is no connection, is readable. Throws an
  /// Error.
  WatchId watch_descriptor(int descriptor, std::function<void()> handle_event);
  /// While `is_enabled`, also calls it if the descriptor is writable.
  void set_watch_output(WatchId id, bool is_enabled);
  /// Call it before closing the descriptor.
  void remove_watch(WatchId id);

  ConnectionId open_connection(const Endpoint& endpoint, ConnectionHandler& handler) override;
  void prefetch_address(const Endpoint& endpoint) override { connector_.get_names().schedule_prefetch(endpoint); }
  void close_connection(ConnectionId id) override;
  void set_send_mode(ConnectionId id, SendMode mode) override;
  void set_timeout_factor(ConnectionId id, uint32_t factor) override;
  void set_server_count(size_t server_count) override;
  void send_frame(ConnectionId id, Buffer frame) override { send_frames(id, {&frame, 1}); }
  void send_frames(ConnectionId id, std::span<Buffer> frames) override { queue_frames(id, frames, {}); }
  void send_paced_frame(ConnectionId id, Buffer frame, Duration write_interval) override {
    queue_frames(id, {&frame, 1}, write_interval);
  }
  void expect_input(ConnectionId id) override;
  void add_pending_request(size_t row_bytes) override { reply_polls_.add_request(get_time(), row_bytes); }
  void remove_pending_request() override { reply_polls_.remove_request(get_time()); }
  [[nodiscard]] size_t get_queued_bytes(ConnectionId id) const override;
  [[nodiscard]] PathStatistics get_path_statistics(ConnectionId id) const override;
  [[nodiscard]] uint32_t get_protocol_version(ConnectionId id) const override;
  [[nodiscard]] ThreadTimes get_thread_times() const override;
  [[nodiscard]] uint64_t get_transferred_bytes() const override;
  [[nodiscard]] uint64_t get_process_sent_bytes() const override { return Socket::get_process_sent_bytes(); }
  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] Duration get_wall_time() const override;
  uint64_t generate_random() override;
  TimerId create_timer(std::function<void()> callback) override;
  void set_timer(TimerId timer, TimePoint deadline) override;
  void destroy_timer(TimerId timer) override;

 private:
  struct Watch {
    int descriptor = -1;
    std::function<void()> handle_event;
  };

  [[nodiscard]] Connection* find_connection(ConnectionId id) const;
  [[nodiscard]] bool is_idle_worker() const;
  ConnectionId add_connection(ConnectionHandler& handler);
  Socket remove_connection(ConnectionId id);
  void attach_channel(ConnectionId id, Channel channel);
  void fail_connection(ConnectionId id, const ConnectionFailure& failure);

  /// Returns when the wait began and when it was due to end.
  std::pair<TimePoint, TimePoint> wait_for_events(Duration max_wait);
  void handle_events();
  size_t serve_connection(ConnectionId id, uint32_t events);
  void queue_frames(ConnectionId id, std::span<Buffer> frames, Duration write_interval);
  void flush_connections();
  void schedule_stall_check();
  void close_stalled_connections();

  Poller poller_;
  TimerQueue timers_;
  std::shared_ptr<TaskQueue> tasks_;
  Connector connector_;
  ReceiveArena arena_;
  FailureLog failure_log_;
  std::mt19937_64 random_engine_;
  std::optional<TimePoint> iteration_time_;
  TimePoint start_time_ = TimePoint::clock::now();
  Duration idle_time_{};
  bool is_worker_;
  bool is_stopping_ = false;
  ReplyPollSchedule reply_polls_;

  // Shared, so that a connection survives the handler call that closes it.
  boost::unordered_flat_map<ConnectionId, std::shared_ptr<Connection>> connections_;
  boost::unordered_flat_map<WatchId, Watch> watches_;
  uint64_t last_connection_id_ = 0;  // Or of a watch: both are tokens of `poller_`.
  std::vector<ConnectionId> chain_links_;
  TimePoint link_write_deadline_ = TimePoint::max();  // The earliest of the frames that wait on `chain_links_`.
  std::vector<ConnectionId> unflushed_connections_;
  std::span<const epoll_event> unhandled_events_;
  bool has_all_ready_events_ = false;  // `unhandled_events_` names every connection that is ready.
  TimePoint stall_check_time_ = TimePoint::max();
};

/// Runs a loop on a new thread. The destructor stops the loop and joins the thread.
class LoopThread {
 public:
  explicit LoopThread(EventLoop& loop) : loop_(loop), thread_([&loop] { loop.run(); }) {}
  ~LoopThread() { loop_.stop(); }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

}  // namespace chainps
