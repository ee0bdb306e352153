#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/steady_condition.h"
#include "net/poller.h"

namespace chainps {

/// Passes tasks from any thread to the thread that waits on a Poller. It may outlive the poller.
class TaskQueue {
 public:
  explicit TaskQueue(Poller& poller);

  void post_task(std::function<void()> task);
  /// Blocks until there is a task, or until `deadline`.
  void wait_for_task(TimePoint deadline);
  /// Runs the tasks that were posted before this call.
  void run_tasks();
  std::vector<std::function<void()>> take_tasks();

 private:
  FileDescriptor wakeup_;
  std::mutex mutex_;
  SteadyCondition task_posted_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace chainps
