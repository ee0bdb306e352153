#include "client/step_tracker.h"

#include "base/error.h"

namespace chainps {

StepTracker::StepTracker(uint64_t last_step)
    : last_push_(std::make_shared<CallState>(CallState{.step = last_step, .is_ready = true})) {}

uint64_t StepTracker::get_highest_step() const {
  return pending_pushes_.empty() ? get_last_step() : pending_pushes_.rbegin()->first;
}

StepTracker::Push StepTracker::submit_push(const Push& push, std::optional<uint64_t> step) {
  if (!step && !timed_out_pushes_.empty()) {
    throw_error(StatusCode::kConflict,
                "the push with step {0} timed out or was interrupted, so a push without a step could repeat it: wait "
                "for its future, or retry it with step={0}",
                timed_out_pushes_.begin()->first);
  }
  push->step = step.value_or(std::max(get_highest_step() + 1, min_default_step_));
  if (push->step == 0) throw_error(StatusCode::kInvalidArgument, "step must be from 1 to {}, got 0", UINT64_MAX);
  if (push->step > get_highest_step()) return pending_pushes_[push->step] = push;

  Push original = find_push(push->step);
  if (!original) {
    throw_error(StatusCode::kConflict, "step {} is older than step {}, which was already submitted", push->step,
                get_highest_step());
  }
  if (original->fingerprint && original->fingerprint != push->fingerprint) {
    throw_error(StatusCode::kConflict, "step {} was already submitted with different data", push->step);
  }
  timed_out_pushes_.erase(push->step);
  return original;
}

void StepTracker::complete_push(const Push& push, bool is_committed) {
  pending_pushes_.erase(push->step);
  if (is_committed) last_push_ = push;
  if (!push->status.is_ok() && push->completions.empty()) unreported_failures_.try_emplace(push->step, push);
}

void StepTracker::mark_reported(const Push& push) {
  for (auto* pushes : {&timed_out_pushes_, &unreported_failures_}) {
    const auto position = pushes->find(push->step);
    if (position != pushes->end() && position->second == push) pushes->erase(position);
  }
}

Status StepTracker::take_unreported_failure() {
  if (unreported_failures_.empty()) return {};
  const Push push = std::exchange(unreported_failures_, {}).begin()->second;
  return make_status(push->status.code, "the push with step {} failed: {}", push->step, push->status.message);
}

StepTracker::Push StepTracker::find_push(uint64_t step) const {
  for (const auto* pushes : {&pending_pushes_, &timed_out_pushes_}) {
    if (const auto position = pushes->find(step); position != pushes->end()) return position->second;
  }
  return step == get_last_step() ? last_push_ : nullptr;
}

}  // namespace chainps
