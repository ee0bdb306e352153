#pragma once

#include <memory>
#include <vector>

#include "runtime/virtual_network.h"
#include "wire/transport.h"

namespace chainps::simulation {

/// One thread of a virtual process. Like the real event loop, an iteration handles input and posted tasks, runs the due
/// timers, then writes the batched frames.
class VirtualLoop final : public Transport {
 public:
  VirtualLoop(VirtualNetwork& network, VirtualProcess& process);

  VirtualProcess& get_process() { return process_; }
  ConnectionHandler* get_accept_handler() { return accept_handler_; }
  void set_accept_handler(ConnectionHandler& handler) { accept_handler_ = &handler; }

  [[nodiscard]] bool is_paused() const { return is_paused_; }
  void set_paused(bool is_paused);

  /// Runs `task` in the next iteration, which a pause delays and a crash cancels.
  void post_task(Task task);
  /// `time` is on the scheduler's clock.
  void request_iteration(TimePoint time);
  /// Reads `connection` in every iteration, until it has no packet in flight.
  void poll_connection(ConnectionId connection) { polled_connections_.push_back(connection); }

  ConnectionId open_connection(const Endpoint& endpoint, ConnectionHandler& handler) override;
  void close_connection(ConnectionId connection) override { network_.close_connection(connection); }
  void set_send_mode(ConnectionId /*connection*/, SendMode /*mode*/) override {}
  void send_frame(ConnectionId connection, Buffer frame) override;
  [[nodiscard]] size_t get_queued_bytes(ConnectionId connection) const override;
  [[nodiscard]] PathStatistics get_path_statistics(ConnectionId connection) const override {
    return network_.get_path_statistics(connection);
  }
  /// A slowed process spends the rest of each iteration waiting for a CPU.
  [[nodiscard]] ThreadTimes get_thread_times() const override { return thread_times_; }
  [[nodiscard]] uint64_t get_transferred_bytes() const override { return sent_bytes_; }
  /// Omits the other threads of the process.
  [[nodiscard]] uint64_t get_process_sent_bytes() const override { return sent_bytes_; }
  [[nodiscard]] TimePoint get_time() const override;
  uint64_t generate_random() override { return scheduler_.get_random().draw_bits(); }
  TimerId create_timer(Task callback) override;
  void set_timer(TimerId timer, TimePoint deadline) override;
  void destroy_timer(TimerId timer) override;

 private:
  void run_iteration();
  /// Returns the arrival time of the next packet.
  TimePoint handle_input();
  void run_due_timers();

  VirtualNetwork& network_;
  Scheduler& scheduler_;
  VirtualProcess& process_;
  ConnectionHandler* accept_handler_ = nullptr;

  TimePoint next_iteration_time_ = TimePoint::max();
  TimePoint last_iteration_time_{};
  uint64_t sent_bytes_ = 0;
  ThreadTimes thread_times_;
  bool is_paused_ = false;
  bool is_iterating_ = false;
  std::vector<Task> posted_tasks_;
  std::vector<ConnectionId> polled_connections_;
  std::vector<ConnectionId> input_batch_;
  std::vector<ConnectionId> unflushed_connections_;

  // Indexed by TimerId. A callback is shared so that it survives destroy_timer() while it runs.
  std::vector<TimePoint> timer_deadlines_;
  std::vector<std::shared_ptr<Task>> timer_callbacks_;
  std::vector<std::pair<TimePoint, size_t>> due_timers_;
};

}  // namespace chainps::simulation
