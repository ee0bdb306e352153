#pragma once

#include <algorithm>
#include <deque>

#include "runtime/virtual_loop.h"

namespace chainps::simulation {

enum class CrashKind : uint8_t {
  kProcessExit,  // The kernel closes the connections, and refuses new ones.
  kPowerLoss,    // The host sends no further packet.
};

/// The threads and the monotonic clock of one process, and its crashes, pauses and clock faults.
/// Subclasses add the protocol objects. The object remains valid after a crash, but never runs again.
class VirtualProcess {
 public:
  static constexpr Duration kDefaultIterationDuration = 50us;

  /// Powers `host` on. No other process may be alive on it.
  VirtualProcess(VirtualNetwork& network, Host& host, uint32_t loop_count = 1, ServerId server_id = {});
  VirtualProcess(const VirtualProcess&) = delete;
  VirtualProcess& operator=(const VirtualProcess&) = delete;

  [[nodiscard]] Host& get_host() const { return host_; }
  [[nodiscard]] ServerId get_server_id() const { return server_id_; }
  VirtualLoop& get_loop(uint32_t thread_index = 0) { return loops_[thread_index]; }
  [[nodiscard]] size_t get_loop_count() const { return loops_.size(); }
  [[nodiscard]] bool is_alive() const { return host_.process == this; }
  [[nodiscard]] bool is_running() const { return is_alive() && std::ranges::none_of(loops_, &VirtualLoop::is_paused); }

  void crash(CrashKind kind = CrashKind::kProcessExit);
  void pause();
  void resume();
  /// A long duration models a process that is slow but alive.
  void set_iteration_duration(Duration duration);
  void step_clock(Duration step);
  /// The clock advances by `rate_percent` for each 100 of the scheduler's.
  void set_clock_rate(int64_t rate_percent);
  /// Restores the normal speed of the threads and of the clock.
  void end_faults();

  [[nodiscard]] Duration get_iteration_duration() const { return iteration_duration_; }
  [[nodiscard]] TimePoint get_local_time() const;
  [[nodiscard]] TimePoint convert_to_scheduler_time(TimePoint local_time) const;
  void wake_loops();

 private:
  VirtualNetwork& network_;
  Scheduler& scheduler_;
  Host& host_;
  ServerId server_id_;
  std::deque<VirtualLoop> loops_;
  Duration iteration_duration_ = kDefaultIterationDuration;

  // The local clock read `local_origin_` when the scheduler's read `scheduler_origin_`.
  TimePoint scheduler_origin_;
  TimePoint local_origin_;
  int64_t clock_rate_percent_ = 100;
};

}  // namespace chainps::simulation
