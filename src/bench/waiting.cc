#include "bench/waiting.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "chainps/status.h"

namespace chainps::bench {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void install_interrupt_handler() {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_interrupted = true; });
}

void check_interrupt() {
  if (is_interrupted) throw Error(StatusCode::kCancelled, "interrupted");
}

bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration poll_interval) {
  const TimePoint deadline = get_current_time() + timeout;
  while (!condition()) {
    if (get_current_time() >= deadline) return false;
    sleep_until(get_current_time() + poll_interval);
  }
  return true;
}

void sleep_until(TimePoint deadline) {
  while (get_current_time() < deadline) {
    check_interrupt();
    std::this_thread::sleep_until(std::min(deadline, get_current_time() + 50ms));
  }
}

}  // namespace chainps::bench
