#include "bench/waiting.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "chainps/status.h"
#include "os/polling.h"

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
  const auto evaluate_condition = [&] {
    const bool is_met = condition();
    if (!is_met) check_interrupt();
    return is_met;
  };
  return poll_until(evaluate_condition, timeout, poll_interval);
}

void sleep_until(TimePoint deadline) {
  while (get_current_time() < deadline) {
    check_interrupt();
    std::this_thread::sleep_until(std::min(deadline, get_current_time() + 50ms));
  }
}

}  // namespace chainps::bench
