#include "chain/admission.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {
constexpr Duration kStallTimeout = 1s;
}

std::optional<Outcome> Admission::check_request(const Buffer& request) const {
  if (is_stalled() || log_.get_retained_bytes() + held_bytes_ > server_.limits.retained_bytes) {
    record_probe("head_retry");
    return Outcome{ReplyCode::kRetry};
  }
  if (Status status = validate_request(request); !status.is_ok()) {
    return Outcome{ReplyCode::kInvalidRequest, std::move(status.message)};
  }
  const auto& header = get_header<RequestHeader>(request);
  if (header.operation != Operation::kStage) return std::nullopt;

  const RangeState& state = log_.get_state();
  // Each worker's oldest pending push is always admitted, so that some push can commit and release its fragments.
  if (state.sessions.get_staged_bytes() > server_.limits.staged_bytes && header.sequence > header.commit.sequence + 1) {
    return Outcome{ReplyCode::kRetry};
  }
  return std::nullopt;
}

void Admission::hold_request(Buffer request) {
  held_bytes_ += request.size();
  held_requests_.push_back(std::move(request));
}

std::vector<Buffer> Admission::take_held_requests() {
  held_bytes_ = 0;
  return std::exchange(held_requests_, {});
}

void Admission::refuse_held_requests() {
  for (const Buffer& request : take_held_requests()) replies_.refuse_request(request, {ReplyCode::kRetry});
}

void Admission::refuse_retained_entries() {
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    replies_.refuse_request(log_.get_entry(index), {ReplyCode::kRetry});
  }
}

void Admission::detect_stall(bool is_synced) {
  const TimePoint now = server_.transport.get_time();
  const bool is_idle = is_synced && log_.get_retained_bytes() == 0;
  if (is_idle || progress_index_ != log_.get_applied_index()) {
    progress_index_ = log_.get_applied_index();
    progress_time_ = now;
    is_stall_reported_ = false;
  } else if (now - progress_time_ >= kStallTimeout && !std::exchange(is_stall_reported_, true)) {
    refuse_held_requests();
    refuse_retained_entries();
  }
}

}  // namespace chainps
