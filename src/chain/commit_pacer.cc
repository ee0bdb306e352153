#include "chain/commit_pacer.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {
namespace {

constexpr Duration kCommitPollInterval = 1ms;
/// The additional entries in flight, over all ranges and at least for each. A tail applies its share without a pause.
constexpr size_t kClusterCommitWindow = 32;
constexpr size_t kMinRangeCommitWindow = 2;

bool is_extra_stage_request(const RequestHeader& header) {
  return header.operation == Operation::kStage && header.is_extra_fragment() && (header.flags & kApplyOnArrival) == 0;
}

}  // namespace

void CommitPacer::submit_request(Buffer request) {
  const SessionTable& sessions = log_.get_state().sessions;
  if (!std::exchange(knows_earlier_epochs_, true)) {
    for (const Buffer& fragment : sessions.list_fragments()) record_fragment(get_header<RequestHeader>(fragment));
  }
  // This forgets the workers that have died without a commit.
  if (!large_push_sequences_.empty() && sessions.get_staged_bytes() + log_.get_retained_bytes() == 0)
    large_push_sequences_.clear();
  const auto& header = get_header<RequestHeader>(request);
  record_fragment(header);

  const auto large_push = large_push_sequences_.find(header.worker);
  // The commit of a RESOLVE counts only under its ballot, so no other entry may carry it.
  if (large_push == large_push_sequences_.end() || header.operation == Operation::kResolve)
    return next_stage_(std::move(request));
  const size_t fragment_count = count_unapplied_fragments(header);
  if (fragment_count == 0 && large_push->second <= header.commit.sequence) large_push_sequences_.erase(large_push);
  if (fragment_count <= kMaxExtraFragmentsPerEntry) return next_stage_(std::move(request));
  held_bytes_ += request.size();
  held_requests_.push_back(std::move(request));
  release_requests();
}

std::vector<Buffer> CommitPacer::take_held_requests() {
  held_bytes_ = 0;
  const std::deque<Buffer> requests = std::exchange(held_requests_, {});
  return {requests.begin(), requests.end()};
}

void CommitPacer::record_fragment(const RequestHeader& fragment) {
  if (!is_extra_stage_request(fragment)) return;
  uint64_t& sequence = large_push_sequences_[fragment.worker];
  sequence = std::max(sequence, fragment.sequence);
}

size_t CommitPacer::count_unapplied_fragments(const RequestHeader& request) const {
  const uint64_t sequence = request.commit.sequence;
  size_t count = log_.get_state().sessions.count_extra_fragments(request.worker, sequence);
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    const auto& entry = get_header<RequestHeader>(log_.get_entry(index));
    if (entry.worker != request.worker) continue;
    if (entry.commit.sequence >= sequence) count -= std::min(count, kMaxExtraFragmentsPerEntry);
    if (is_extra_stage_request(entry) && entry.sequence <= sequence) ++count;
  }
  return count;
}

void CommitPacer::release_requests() {
  const size_t window = std::max(kMinRangeCommitWindow, kClusterCommitWindow / server_.map.ranges.size());
  while (!appended_indexes_.empty() && appended_indexes_.front() <= log_.get_applied_index())
    appended_indexes_.pop_front();
  while (!held_requests_.empty()) {
    const RequestHeader request = get_header<RequestHeader>(held_requests_.front());
    if (count_unapplied_fragments(request) <= kMaxExtraFragmentsPerEntry) {
      Buffer released = std::move(held_requests_.front());
      held_requests_.pop_front();
      held_bytes_ -= released.size();
      next_stage_(std::move(released));
    } else if (appended_indexes_.size() < window) {
      record_probe("head_continues_commit");
      append_entry_(allocate_frame(RequestHeader{.range = request.range,
                                                 .operation = Operation::kCommit,
                                                 .flags = kNoReply,
                                                 .arc = request.arc,
                                                 .worker = request.worker,
                                                 .commit = request.commit},
                                   0));
      appended_indexes_.push_back(log_.get_last_index());
    } else {
      return poll_timer_.fire_within(kCommitPollInterval);
    }
  }
}

}  // namespace chainps
