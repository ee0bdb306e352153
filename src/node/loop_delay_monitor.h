#pragma once

#include "base/latency_histogram.h"
#include "base/log.h"

namespace chainps {

/// Records how late a server thread runs its periodic timer. That tells a paused or starved server from one that was
/// cut off, which the managers cannot.
class LoopDelayMonitor {
 public:
  explicit LoopDelayMonitor(uint32_t thread_index) : thread_index_(thread_index) {}

  /// Ignores a negative `delay`, which is that of a timer that was fired early.
  void record_delay(Duration delay, TimePoint now) {
    if (delay < Duration{}) return;
    delays_.record_latency(delay);
    if (delay < kMinLoggedDelay || (now < next_log_time_ && delay < 2 * logged_delay_)) return;
    next_log_time_ = now + kLogInterval;
    logged_delay_ = delay;
    write_warning("thread {} ran {} ms late: the process was paused, or lacks CPU time", thread_index_, delay / 1ms);
  }

  [[nodiscard]] const LatencyHistogram& get_delays() const { return delays_; }

 private:
  static constexpr Duration kMinLoggedDelay = 100ms;
  /// Within this time of a message, only a delay of twice its length is logged.
  static constexpr Duration kLogInterval = 10s;

  uint32_t thread_index_;
  LatencyHistogram delays_;
  TimePoint next_log_time_;
  Duration logged_delay_{};
};

}  // namespace chainps
