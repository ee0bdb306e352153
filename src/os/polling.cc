#include "os/polling.h"

#include <condition_variable>
#include <mutex>

#include "base/log.h"
#include "base/time.h"

namespace chainps {

std::jthread start_polling_thread(const char* activity, std::function<void(const std::stop_token&)> poll) {
  return std::jthread([activity, poll = std::move(poll)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    StatusCode last_code = StatusCode::kOk;
    while (!condition.wait_for(lock, stop_token, 500ms, [&] { return stop_token.stop_requested(); })) {
      try {
        poll(stop_token);
        last_code = StatusCode::kOk;
      } catch (const Error& error) {
        if (std::exchange(last_code, error.get_code()) != error.get_code())
          write_log("cannot {}: {}", activity, error.what());
      }
    }
  });
}

}  // namespace chainps
