#include "chain/disk_admission.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// A client repeats a refused request within 300 ms, so after this long it has given up the push.
constexpr Duration kRefusalRetention = 500ms;
/// Each preemption leaves another incomplete push on the disk, so only a push that seems to wait elsewhere is
/// preempted.
constexpr Duration kPreemptionTimeout = 1s;

/// Whether `fragment` is too large to be admitted for every worker at once.
bool is_large(const Buffer& fragment) {
  return fragment.size() > 64 * kKiB || get_header<RequestHeader>(fragment).is_extra_fragment();
}

}  // namespace

uint64_t DiskAdmission::get_limit_bytes() const {
  const LogPersistence* persistence = log_.get_persistence();
  if (persistence == nullptr) return kNoLimit;
  const uint64_t limit_bytes = std::min(persistence->get_push_limit(), downstream_limit_bytes_);
  return limit_bytes < server_.limits.staged_bytes ? limit_bytes : kNoLimit;
}

std::optional<uint64_t> DiskAdmission::take_report() {
  const uint64_t limit_bytes = get_limit_bytes();
  return std::exchange(reported_limit_bytes_, limit_bytes) != limit_bytes ? std::optional(limit_bytes) : std::nullopt;
}

bool DiskAdmission::has_pending_push(const std::function<bool(const PushKey&)>& is_match) const {
  const auto is_fragment_of_match = [&](const Buffer& entry) {
    const auto& header = get_header<RequestHeader>(entry);
    return header.operation == Operation::kStage && (header.flags & kApplyOnArrival) == 0 && is_large(entry) &&
           is_match({header.sequence, header.worker});
  };
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    if (is_fragment_of_match(log_.get_entry(index))) return true;
  }
  return log_.get_state().sessions.has_fragment(is_fragment_of_match);
}

bool DiskAdmission::is_next_push(const PushKey& push) const {
  if (!refusal_times_.empty() && refusal_times_.begin()->first < push) return false;
  const bool is_current_stalled = server_.transport.get_time() - current_push_time_ > kPreemptionTimeout;
  return !has_pending_push([&](const PushKey& other) {
    // The earlier pushes of the same worker are committed, and its request applies them.
    return other.second != push.second && (other < push || (other == current_push_ && !is_current_stalled));
  });
}

bool DiskAdmission::try_admit_fragment(const Buffer& fragment, size_t held_bytes) {
  const uint64_t limit_bytes = get_limit_bytes();
  if (limit_bytes == kNoLimit) return true;
  const auto& request = get_header<RequestHeader>(fragment);
  const uint64_t unapplied_bytes = log_.get_retained_bytes() + held_bytes;
  const bool has_room = unapplied_bytes < limit_bytes;
  if ((request.flags & kApplyOnArrival) != 0) return has_room;

  const bool is_within_limit = unapplied_bytes + log_.get_state().sessions.get_staged_bytes() < limit_bytes;
  if (request.sequence > request.commit.sequence + 1) return is_within_limit;
  if (!is_large(fragment)) return has_room;

  const TimePoint now = server_.transport.get_time();
  while (!refusal_times_.empty() && now - refusal_times_.begin()->second > kRefusalRetention) {
    refusal_times_.erase(refusal_times_.begin());
  }
  const PushKey push{request.sequence, request.worker};
  if (!is_within_limit && has_room && push != current_push_ && is_next_push(push)) current_push_ = push;
  if (push == current_push_) current_push_time_ = now;
  if (is_within_limit || (has_room && push == current_push_)) {
    refusal_times_.erase(push);
    return true;
  }
  record_probe("fragment_waits_for_disk");
  refusal_times_[push] = now;
  return false;
}

}  // namespace chainps
