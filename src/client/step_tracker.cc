#include "client/step_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace chainps {
namespace {

/// Names every step, because the caller must resend each. Consecutive failures with one message are described together.
Status describe_failures(const std::vector<StepTracker::Push>& pushes) {
  std::vector<std::string> descriptions;
  for (auto push = pushes.begin(); push != pushes.end();) {
    const std::string& message = (*push)->status.message;
    std::vector<uint64_t> steps;
    for (; push != pushes.end() && (*push)->status.message == message; ++push) steps.push_back((*push)->step);
    descriptions.push_back(fmt::format("the {} {} failed: {}",
                                       steps.size() == 1 ? "push with step" : "pushes with steps",
                                       fmt::join(steps, ", "), message));
  }
  return make_status(pushes.front()->status.code, "{}", fmt::join(descriptions, "; "));
}

}  // namespace

StepTracker::StepTracker(uint64_t last_step)
    : highest_submitted_step_(last_step),
      last_push_(std::make_shared<CallState>(CallState{.step = last_step, .report_count = 1, .is_ready = true})) {}

uint64_t StepTracker::get_highest_step() const {
  return pending_pushes_.empty() ? get_last_step() : std::max(get_last_step(), pending_pushes_.rbegin()->first);
}

StepTracker::Push StepTracker::find_pending_push(size_t later_push_count) const {
  if (later_push_count >= pending_pushes_.size()) return nullptr;
  return std::next(pending_pushes_.rbegin(), static_cast<std::ptrdiff_t>(later_push_count))->second;
}

bool StepTracker::is_unused_step(uint64_t step) const {
  return step > get_highest_step() && !timed_out_pushes_.contains(step);
}

bool StepTracker::has_unreported_pushes() const {
  const auto is_unreported = [this](const auto& entry) { return !is_timed_out(entry.second); };
  return std::ranges::any_of(pending_pushes_, is_unreported) ||
         std::ranges::any_of(unreported_failures_, is_unreported);
}

// A caller who counts batches by steps needs the same step to retry a failed batch, and the next one to skip it.
uint64_t StepTracker::select_default_step(const CallState& push) const {
  const bool is_retry = awaited_failure_ && awaited_failure_->fingerprint == push.fingerprint;
  return std::max(highest_submitted_step_ + (is_retry ? 0 : 1), min_default_step_);
}

StepTracker::Push StepTracker::submit_push(const Push& push, std::optional<uint64_t> step) {
  if (!step && !timed_out_pushes_.empty()) {
    throw_error(StatusCode::kConflict,
                "the push with step {0} timed out or was interrupted, so a push without a step could repeat it: wait "
                "for its future, retry it with step={0}, or call forget_timed_out_pushes() if you will not repeat it",
                timed_out_pushes_.begin()->first);
  }
  push->step = step.value_or(select_default_step(*push));
  push->has_default_step = !step;
  if (push->step == 0) throw_error(StatusCode::kInvalidArgument, "step must be from 1 to {}, got 0", UINT64_MAX);
  const Push failed_original = find_unreported_failure(*push);
  if (is_unused_step(push->step)) {
    if (failed_original) mark_reported(failed_original);  // The outcome of the retry replaces its failure.
    awaited_failure_ = nullptr;
    highest_submitted_step_ = std::max(highest_submitted_step_, push->step);
    return pending_pushes_[push->step] = push;
  }

  Push original = failed_original ? failed_original : find_push(push->step);
  if (!original) {
    throw_error(StatusCode::kConflict, "step {} is older than step {}, which was already submitted", push->step,
                get_highest_step());
  }
  // The error of an aborted push is also true of other data, and tells the caller to resend that.
  if (!original->is_aborted && original->fingerprint && original->fingerprint != push->fingerprint) {
    throw_error(StatusCode::kConflict, "step {} was already submitted with different data", push->step);
  }
  // A blocking repeat still has to wait for the outcome. The caller of any other has a future.
  if (push->is_blocking) {
    original->is_blocking = true;
  } else if (is_timed_out(original)) {
    timed_out_pushes_.erase(push->step);
  }
  return original;
}

void StepTracker::refuse_push(const Push& push, std::optional<uint64_t> step) {
  if (!step && !timed_out_pushes_.empty()) return;  // No push without a step is accepted now.
  push->step = step.value_or(select_default_step(*push));
  if (push->step < highest_submitted_step_ || !is_unused_step(push->step)) return;
  highest_submitted_step_ = push->step;
  awaited_failure_ = push;
}

void StepTracker::complete_push(const Push& push, bool is_committed) {
  pending_pushes_.erase(push->step);
  if (push->common_step > push->step)
    highest_submitted_step_ = std::max(highest_submitted_step_, push->common_step + pending_pushes_.size());
  push->is_aborted = !is_committed;
  if (is_committed) last_push_ = push;
  if (push->status.is_ok()) return;
  if (push->completions.empty()) return add_unreported_failure(push);
  mark_reported(push);
}

void StepTracker::end_wait(const Push& push, bool has_outcome) {
  --push->waiter_count;
  if (!has_outcome) return mark_timed_out(push);
  mark_reported(push);
  const uint64_t step = push->get_final_step();
  if (push->is_aborted && step == highest_submitted_step_ && is_unused_step(step)) awaited_failure_ = push;
}

void StepTracker::mark_reported(const Push& push) {
  ++push->report_count;
  if (is_timed_out(push)) timed_out_pushes_.erase(push->step);
  const auto [begin, end] = unreported_failures_.equal_range(push->step);
  const auto entry = std::find_if(begin, end, [&](const auto& other) { return other.second == push; });
  if (entry != end) unreported_failures_.erase(entry);
}

void StepTracker::mark_interrupted(const Push& push) {
  if (push->report_count > 0) --push->report_count;
  if (push->report_count > 0) return;  // An earlier call has delivered the outcome.
  mark_timed_out(push);
  if (push->is_ready && !push->status.is_ok()) add_unreported_failure(push);
}

void StepTracker::mark_timed_out(const Push& push) {
  push->is_blocking = false;
  const Push holder = find_push(push->step);  // The step of an aborted push may belong to another by now.
  if (!holder || holder == push) timed_out_pushes_[push->step] = push;
}

void StepTracker::add_unreported_failure(const Push& push) {
  const auto [begin, end] = unreported_failures_.equal_range(push->step);
  const auto is_push = [&](const auto& entry) { return entry.second == push; };
  if (std::none_of(begin, end, is_push)) unreported_failures_.emplace(push->step, push);
}

Status StepTracker::take_unreported_failures(CallState* flush) {
  std::vector<Push> pushes;
  for (const auto& [step, push] : unreported_failures_) {
    if (!push->is_blocking && push->waiter_count == 0) pushes.push_back(push);
  }
  for (const Push& push : pushes) mark_reported(push);
  if (flush != nullptr) flush->reported_failures = pushes;
  return pushes.empty() ? Status{} : describe_failures(pushes);
}

void StepTracker::restore_unreported_failures(CallState& flush) {
  for (const Push& push : std::exchange(flush.reported_failures, {})) {
    if (push->report_count > 0) --push->report_count;
    if (push->report_count == 0) add_unreported_failure(push);
  }
}

StepTracker::Push StepTracker::find_push(uint64_t step) const {
  for (const auto* pushes : {&pending_pushes_, &timed_out_pushes_}) {
    if (const auto position = pushes->find(step); position != pushes->end()) return position->second;
  }
  return step == get_last_step() || step == last_push_->step ? last_push_ : nullptr;
}

StepTracker::Push StepTracker::find_unreported_failure(const CallState& repeat) const {
  const auto [begin, end] = unreported_failures_.equal_range(repeat.step);
  const auto has_same_data = [&](const auto& entry) { return entry.second->fingerprint == repeat.fingerprint; };
  const auto entry = std::find_if(begin, end, has_same_data);
  return entry == end ? nullptr : entry->second;
}

bool StepTracker::is_timed_out(const Push& push) const {
  const auto position = timed_out_pushes_.find(push->step);
  return position != timed_out_pushes_.end() && position->second == push;
}

}  // namespace chainps
