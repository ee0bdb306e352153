#include "chain/apply_scheduler.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {
/// The next iteration begins later than this, so the timer causes no wait.
constexpr Duration kResumptionDelay = 1us;
}  // namespace

bool ApplyScheduler::Task::try_continue() {
  const bool has_turn = scheduler_.waiting_tasks_.empty() || scheduler_.resumed_task_ == this;
  if (has_turn && scheduler_.has_budget()) return true;
  record_probe("apply_awaits_next_iteration");
  if (!std::exchange(is_waiting_, true)) scheduler_.waiting_tasks_.push_back(this);
  scheduler_.timer_.fire_within(kResumptionDelay);
  return false;
}

bool ApplyScheduler::has_budget() {
  const TimePoint now = transport_.get_time();
  if (std::exchange(iteration_time_, now) != now) row_count_ = 0;
  return row_count_ < max_row_count_;
}

void ApplyScheduler::resume_tasks() {
  while (!waiting_tasks_.empty() && has_budget()) {
    Task* task = waiting_tasks_.front();
    waiting_tasks_.pop_front();
    task->is_waiting_ = false;
    resumed_task_ = task;
    task->resume_();
    resumed_task_ = nullptr;
  }
  if (!waiting_tasks_.empty()) timer_.fire_within(kResumptionDelay);
}

}  // namespace chainps
