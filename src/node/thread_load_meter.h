#pragma once

#include <algorithm>
#include <utility>

#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// Smooths the ThreadTimes of a server thread into the ThreadLoad of its heartbeats.
class ThreadLoadMeter {
 public:
  /// Call it on the measured thread.
  void handle_tick(const Transport& transport) {
    const TimePoint now = transport.get_time();
    const Duration elapsed = now - std::exchange(tick_time_, now);
    const ThreadTimes previous = std::exchange(times_, transport.get_thread_times());
    const std::chrono::duration<double> period = std::max(elapsed, kTimeConstant);
    busy_share_ += (times_.busy_time - previous.busy_time - busy_share_ * elapsed) / period;
    cpu_share_ += (times_.cpu_time - previous.cpu_time - cpu_share_ * elapsed) / period;
  }

  [[nodiscard]] ThreadLoad get_load() const {
    return {convert_to_percent(busy_share_), convert_to_percent(cpu_share_)};
  }

 private:
  static constexpr Duration kTimeConstant = 400ms;

  static uint32_t convert_to_percent(double share) { return static_cast<uint32_t>(100 * std::clamp(share, 0.0, 1.0)); }

  TimePoint tick_time_;
  ThreadTimes times_;  // At the last tick.
  double busy_share_ = 0;
  double cpu_share_ = 0;
};

}  // namespace chainps
