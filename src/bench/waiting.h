#pragma once

#include <functional>

#include "base/time.h"

// Every wait of a run ends with an exception after SIGINT or SIGTERM, so that destructors undo faults and end
// processes.
namespace chainps::bench {

inline TimePoint get_current_time() { return std::chrono::steady_clock::now(); }
inline Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}
inline double get_elapsed_s(TimePoint start_time) { return to_seconds(get_current_time() - start_time); }

void install_interrupt_handler();
/// Throws kCancelled if the process has received SIGINT or SIGTERM.
void check_interrupt();

/// Returns false if `condition` is still false after `timeout`.
bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration poll_interval = 5ms);
void sleep_until(TimePoint deadline);

}  // namespace chainps::bench
