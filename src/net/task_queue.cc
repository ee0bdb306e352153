#include "net/task_queue.h"

#include <sys/eventfd.h>

namespace chainps {

TaskQueue::TaskQueue(Poller& poller) : wakeup_(eventfd(0, EFD_CLOEXEC)) {
  if (!wakeup_) throw_errno("cannot create an eventfd");
  poller.add_wakeup_descriptor(wakeup_.get());
}

void TaskQueue::post_task(std::function<void()> task) {
  // The lock covers the write because the task may lead to the destruction of this queue.
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > 1) return;
  task_posted_.notify_one();
  eventfd_write(wakeup_.get(), 1);
}

void TaskQueue::wait_for_task(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  task_posted_.wait_until(lock, deadline, [this] { return !tasks_.empty(); });
}

void TaskQueue::run_tasks() {
  for (const std::function<void()>& task : take_tasks()) task();
}

std::vector<std::function<void()>> TaskQueue::take_tasks() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(tasks_, {});
}

}  // namespace chainps
