#include "os/polling.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "base/steady_condition.h"

namespace chainps {

bool poll_until(const std::function<bool()>& condition, Duration timeout, Duration interval) {
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  while (!condition()) {
    if (TimePoint::clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  SteadyCondition condition;
  const std::stop_callback wake_thread(stop_token, [&] {
    const std::scoped_lock lock(mutex);
    condition.notify_one();
  });
  std::unique_lock lock(mutex);
  return !condition.wait_for(lock, duration, [&] { return stop_token.stop_requested(); });
}

std::jthread start_polling_thread(const char* activity, std::function<void(const std::stop_token&)> poll,
                                  Duration interval) {
  return std::jthread([activity, interval, poll = std::move(poll)](const std::stop_token& stop_token) {
    StatusCode last_code = StatusCode::kOk;
    const auto report_error = [&](StatusCode code, const std::exception& error) {
      if (std::exchange(last_code, code) != code) write_warning("cannot {}: {}", activity, error.what());
    };
    while (sleep_unless_stopped(stop_token, interval)) {
      try {
        poll(stop_token);
        last_code = StatusCode::kOk;
      } catch (const Error& error) {
        report_error(error.get_code(), error);
      } catch (const std::exception& error) {  // Libraries report a lack of threads or descriptors in this way.
        report_error(StatusCode::kResourceExhausted, error);
      }
    }
  });
}

}  // namespace chainps
