#include "queue/batch_pushes.h"

#include <algorithm>

#include "base/error.h"

namespace chainps {
namespace {

uint64_t get_next_offset(uint64_t offset, bool is_write) {
  offset = is_write ? offset + 1 : (offset / kOffsetsPerPush + 1) * kOffsetsPerPush;
  if (offset >= kOffsetsPerBatch || (is_write && offset % kOffsetsPerPush == 0)) {
    throw_error(StatusCode::kResourceExhausted,
                "one batch may make at most {} pushes, and {} writes to parameters after each",
                kOffsetsPerBatch / kOffsetsPerPush - 1, kOffsetsPerPush - 1);
  }
  return offset;
}

}  // namespace

void PushAttempt::run_write_without_step(const std::function<void()>& write) {
  is_write_without_step_ = true;
  record_error(write);
}

StatusCode PushAttempt::get_failure_code() const {
  if (future_) return future_->get_failure_code();
  return is_write_without_step_ && error_code_ == StatusCode::kTimeout ? StatusCode::kOk : error_code_;
}

BatchPushes::BatchPushes(std::string name, std::shared_ptr<PushHistory> history,
                         std::vector<FailedPushes> earlier_failures)
    : name_(std::move(name)), history_(std::move(history)), earlier_failures_(std::move(earlier_failures)) {}

PushAdmission BatchPushes::admit_push(const PushRequest& request, const std::shared_ptr<PushAttempt>& attempt) {
  if (const auto slot = find_repeated_slot(request)) return {PushAction::kRepeat, *slot};
  auto& [slots, last_slot] = *history_;
  // This throws the error of the last push, unless the caller has received that.
  if (slots.at(last_slot) && !is_acknowledged(slots.at(last_slot), request)) request.flush();
  settle_last_push();

  const uint64_t offset = get_next_offset(offset_, request.is_write);
  const auto failure = std::ranges::find_if(earlier_failures_, [offset](const FailedPushes& pushes) {
    return pushes.first_offset <= offset && offset <= pushes.last_offset;
  });
  PushAdmission admission{PushAction::kSkip};
  if (failure != earlier_failures_.end()) {
    attempt->error_code_ = failure->code;
    admission = {.action = PushAction::kFail,
                 .failure = make_status(failure->code,
                                        "this push failed in an earlier run of its batch of {:?}, and a later one "
                                        "was applied; handle the error as in that run",
                                        name_),
                 .is_submitted = failure->is_submitted != 0};
  } else if (offset > request.applied_offset) {
    if (request.step && *request.step != 0 && *request.step == request.get_last_step()) {
      // The client would take the push for a retry, and apply nothing.
      throw_error(StatusCode::kConflict,
                  "step must exceed last_step for a push that {:?} has not applied, got {}; omit step inside a batch",
                  name_, *request.step);
    }
    if (is_acknowledged(slots.at(last_slot), request)) last_slot = (last_slot + 1) % slots.size();
    slots.at(last_slot) = attempt;
    admission = {PushAction::kSend, last_slot};
  }
  last_push_ = {
      attempt, admission.action, offset_, offset, request.applied_offset >= kOffsetsPerBatch, admission.is_submitted};
  offset_ = offset;
  return admission;
}

void BatchPushes::follow_writes(size_t write_count) {
  if (is_last_push_unsent()) settle_last_push();
  for (size_t index = 0; index < write_count; ++index) offset_ = get_next_offset(offset_, /*is_write=*/true);
}

// The step of a failed push may be used again.
std::optional<size_t> BatchPushes::find_repeated_slot(const PushRequest& request) const {
  for (size_t slot = 0; request.step && slot < PushHistory::kSlotCount; ++slot) {
    const auto& attempt = history_->slots.at(slot);
    if (!attempt || !attempt->future_ || attempt->future_->get_step() != *request.step) continue;
    // In this order, an acknowledgement between the two tests changes nothing.
    if (!attempt->future_->is_ready() || is_acknowledged(attempt, request)) return slot;
  }
  return std::nullopt;
}

// With max_pending_steps, the last step counts pending pushes too, because none is applied after a failed one.
bool BatchPushes::is_acknowledged(const std::shared_ptr<const PushAttempt>& attempt, const PushRequest& request) {
  return attempt && attempt->future_ && attempt->future_->get_step() <= request.get_last_step() &&
         attempt->get_failure_code() == StatusCode::kOk;
}

// An interrupt or an invalid step has ended the call before its submission. A repeated batch would not make that call.
bool BatchPushes::is_last_push_unsent() const {
  if (!last_push_ || last_push_->action != PushAction::kSend) return false;
  const PushAttempt& attempt = *last_push_->attempt;
  return !attempt.future_ && !attempt.is_write_without_step_ &&
         (attempt.error_code_ == StatusCode::kOk || attempt.error_code_ == StatusCode::kConflict);
}

void BatchPushes::settle_last_push() {
  if (!last_push_) return;
  const AdmittedPush& push = *last_push_;
  const StatusCode code = push.attempt->get_failure_code();
  if (is_last_push_unsent()) {
    offset_ = push.previous_offset;
  } else if (push.action == PushAction::kFail) {
    add_failure(push, push.attempt->error_code_, push.is_submitted);
  } else if (code != StatusCode::kOk && push.action == PushAction::kSend) {
    add_failure(push, code, push.attempt->future_.has_value());
  } else if (code == StatusCode::kInvalidArgument && !push.is_batch_applied) {
    // Python refuses NaN in a skipped push too, because local layers would train on it.
    throw_error(StatusCode::kConflict,
                "the previous push has invalid values, unlike in an earlier run of its batch of {:?}, so this one may "
                "repeat an applied push; continue with the next batch after that error",
                name_);
  }
  last_push_.reset();
}

void BatchPushes::add_failure(const AdmittedPush& push, StatusCode code, bool is_submitted) {
  const FailedPushes failure{push.offset, push.offset, code, is_submitted ? 1U : 0U};
  if (!failures_.empty() && failures_.back().last_offset == push.previous_offset && failures_.back().code == code &&
      failures_.back().is_submitted == failure.is_submitted) {
    failures_.back().last_offset = push.offset;
  } else if (failures_.size() < kMaxFailedPushesCount) {
    failures_.push_back(failure);
  } else {
    throw_error(StatusCode::kConflict,
                "a batch of {:?} may push again after at most {} separate failures; continue with the next batch",
                name_, kMaxFailedPushesCount);
  }
}

}  // namespace chainps
