#pragma once

#include <functional>
#include <future>

#include "base/time.h"

namespace chainps {

/// Runs one task at a time on another thread, so that a slow one delays its caller by a bounded time. The destructor
/// waits for it.
class BackgroundTask {
 public:
  /// Starts `task` and waits for it for at most `timeout`, unless the previous one is still running. Exceptions of
  /// `task` are discarded.
  void run_unless_busy(std::function<void()> task, Duration timeout) {
    if (result_.valid() && result_.wait_for(0s) != std::future_status::ready) return;
    result_ = std::async(std::launch::async, std::move(task));
    result_.wait_for(timeout);
  }

 private:
  std::future<void> result_;
};

}  // namespace chainps
