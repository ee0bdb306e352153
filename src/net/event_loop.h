#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "net/credentials.h"
#include "wire/transport.h"

namespace chainps {

/// The Transport of real processes: authenticated TCP connections and timers on epoll.
///
/// post() and stop() are thread-safe. Call the other methods on the loop's thread, or while no thread runs the loop.
/// fork() closes the child's copies of all sockets. The child must neither use nor destroy an inherited loop.
class EventLoop final : public Transport {
 public:
  explicit EventLoop(const Credentials& credentials);
  /// Closes the connections without calling their handlers, and drops the tasks that have not run.
  ~EventLoop() override;

  /// Runs iterations until stop(). It may be called again afterwards.
  void run();
  /// Waits at most `max_wait` for an event, handles input and posted tasks, runs the due timers, then writes.
  void run_iteration(Duration max_wait);
  /// Makes the current or next run() return, after the tasks posted so far.
  void stop();
  /// Runs `task` on the loop's thread. Tasks run in the order of posting.
  void post(std::function<void()> task);

  ConnectionId open_connection(const Endpoint& endpoint, ConnectionHandler& handler) override;
  void close_connection(ConnectionId connection) override;
  void set_send_mode(ConnectionId connection, SendMode mode) override;
  void send_frame(ConnectionId connection, Buffer frame) override;
  [[nodiscard]] size_t get_queued_bytes(ConnectionId connection) const override;
  [[nodiscard]] TimePoint get_time() const override;
  uint64_t generate_random() override;
  TimerId create_timer(std::function<void()> callback) override;
  void set_timer(TimerId timer, TimePoint deadline) override;
  void destroy_timer(TimerId timer) override;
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
