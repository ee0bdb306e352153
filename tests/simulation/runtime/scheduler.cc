#include "runtime/scheduler.h"

namespace chainps::simulation {

void Scheduler::schedule_task(Duration delay, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  events_.push({time_ + delay, next_sequence_++, task_index});
}

bool Scheduler::run_until(const Condition& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.top().time > deadline) {
      time_ = deadline;
      return false;
    }
    const Event event = events_.top();
    events_.pop();
    time_ = event.time;
    const Task task = std::move(tasks_[event.task_index]);
    free_task_indexes_.push_back(event.task_index);
    task();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

}  // namespace chainps::simulation
