#include "chain/disk_admission.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// A disk limit from this size on is none: the memory limits the pushes first.
constexpr uint64_t kAmpleDiskLimitBytes = 256 * kMiB;
/// The fragments of one class in flight, over all of a server's ranges and at least for each. More would only lengthen
/// the queues of the chain links, in which commits and pulls wait.
constexpr double kServerInFlightBytes = 192 * kMiB;
constexpr uint64_t kMinRangeInFlightBytes = kMiB;

}  // namespace

uint64_t DiskAdmission::get_disk_limit() const {
  const LogPersistence* persistence = log_.get_persistence();
  const uint64_t own_limit_bytes =
      persistence != nullptr
          ? persistence->get_push_limit()
          : server_.directory.get_budget().get_unsynced_push_limit(log_.get_state().tables.get_state_bytes());
  const LogPersistence* background_writer = log_.get_background_writer();
  const uint64_t background_limit_bytes =
      background_writer != nullptr ? background_writer->get_background_push_limit() : kNoLimit;
  const uint64_t limit_bytes = std::min(
      {own_limit_bytes, background_limit_bytes, downstream_limit_.disk_bytes, server_.limits.pending_push_bytes});
  return limit_bytes < kAmpleDiskLimitBytes ? limit_bytes : kNoLimit;
}

uint64_t DiskAdmission::get_large_push_share() const {
  const auto max_bytes = static_cast<uint64_t>(weight_ * static_cast<double>(server_.limits.max_staging_budget_bytes));
  return std::min(get_memory_share().pending_bytes, max_bytes + 1);
}

PushQueue::Limits DiskAdmission::compute_queue_limits(uint64_t memory_bytes, uint64_t disk_bytes) const {
  constexpr uint64_t kMaxBytes = kNoLimit / 4;  // No product below overflows.
  memory_bytes = std::min(memory_bytes, kMaxBytes);
  disk_bytes = std::min(disk_bytes, kMaxBytes);
  const uint64_t in_flight_bytes =
      std::max(static_cast<uint64_t>(weight_ * kServerInFlightBytes), kMinRangeInFlightBytes);
  const uint64_t overtaking_bytes = std::min(memory_bytes + memory_bytes / 4, disk_bytes);
  const uint64_t unused_disk_bytes = disk_bytes < kMaxBytes ? disk_bytes - overtaking_bytes : kMaxBytes;
  return {.new_push_bytes = std::min(memory_bytes - memory_bytes / 2, disk_bytes),
          .pending_bytes = std::min(memory_bytes, disk_bytes),
          .overtaking_bytes = overtaking_bytes,
          .bypass_bytes = std::min({memory_bytes, in_flight_bytes, unused_disk_bytes}),
          .preemption_bytes = std::min(get_memory_share().push_bytes / 2, 2 * disk_bytes),
          .push_bytes = get_memory_share().push_bytes,
          .in_flight_bytes = std::min<uint64_t>(in_flight_bytes, server_.limits.retained_bytes),
          // A server heads only a third of its ranges.
          .waiting_bytes = std::min(get_memory_share().pending_bytes, kMaxBytes) / 2 * 3};
}

bool DiskAdmission::has_disk_space(const RequestHeader& fragment) const {
  const uint64_t limit_bytes = get_disk_limit();
  if (limit_bytes == kNoLimit) return true;
  const uint64_t unapplied_bytes = log_.get_retained_bytes() + next_stage_.get_deferred_bytes();
  const bool is_pipelined = (fragment.flags & kApplyOnArrival) == 0 && fragment.sequence > fragment.commit.sequence + 1;
  if (is_pipelined) return unapplied_bytes + log_.get_state().sessions.get_staged_bytes() < limit_bytes;
  // Each worker's oldest small push may be staged beyond the limit. It has a margin, because the waiting fragments keep
  // the log at the limit.
  const uint64_t margin_bytes =
      limit_bytes > 0 ? std::min<uint64_t>(kTargetRequestBytes + 2 * limit_bytes, kMaxRequestBytes) : 0;
  return unapplied_bytes < limit_bytes + margin_bytes;
}

void DiskAdmission::submit_request(Buffer request) {
  const auto& header = get_header<RequestHeader>(request);
  // The first push of each new client would otherwise precede those of all clients that have advanced their clocks.
  if (header.operation == Operation::kFence && has_waiting_fragments() &&
      !is_bug_seeded("new_client_keeps_its_clock")) {
    replies_.report_later_push(header,
                               std::max(small_queue_.get_latest_start_time(), large_queue_.get_latest_start_time()));
  }
  if (is_announcement(request))
    return (is_large_fragment(request) ? large_queue_ : small_queue_).submit_announcement(request);
  const RequestClass request_class = classify_request(request);
  if (request_class == RequestClass::kLargeFragment) return large_queue_.submit_fragment(std::move(request));
  if (header.operation == Operation::kStage && !has_disk_space(header))
    return replies_.refuse_request(request, {ReplyCode::kRetry});
  if (request_class != RequestClass::kSmallFragment) return next_stage_.submit_request(std::move(request));
  if (unordered_queue_.is_empty() && small_queue_.can_skip_queue(request))
    return next_stage_.submit_request(std::move(request));
  if (unordered_queue_.is_unordered(header)) return unordered_queue_.submit_fragment(std::move(request));
  small_queue_.submit_fragment(std::move(request));
}

void DiskAdmission::refuse_waiting_fragments() {
  unordered_queue_.refuse_waiting_fragments();
  small_queue_.refuse_waiting_fragments();
  large_queue_.refuse_waiting_fragments();
}

void DiskAdmission::handle_tick() {
  weight_ = server_.account.get_weight(replies_.get_arc());
  own_share_ = server_.account.get_range_share(replies_.get_arc());
  bypass_.handle_tick();
  small_queue_.handle_tick();
  large_queue_.handle_tick();
}

}  // namespace chainps
