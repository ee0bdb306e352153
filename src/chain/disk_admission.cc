#include "chain/disk_admission.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// After this long without an admission, waiting fragments get RETRY. Their repeats keep their positions in the queue.
constexpr Duration kQueueStallTimeout = 1s;
/// After this long without a fragment in flight, the current push seems to wait for another range.
constexpr Duration kPushStallTimeout = 250ms;
/// If no manager has begun to abort it by then, an older push is staged beside it.
constexpr Duration kPreemptionTimeout = 5s;
/// The same after a FENCE, whose sender may have died. A worker whose other fragments wait in a queue does not notice
/// it.
constexpr Duration kFencedPreemptionTimeout = 10s;
/// Of a push that was staged before this epoch. Every waiting push counts as older.
constexpr Duration kUnknownStartTime = Duration::max();
/// A client learns of a start time that is later than that of its push by more than this.
constexpr Duration kToleratedClockSkew = 100ms;
constexpr Duration kAdmissionPollInterval = 1ms;

}  // namespace

uint64_t DiskAdmission::get_limit_bytes() const {
  const LogPersistence* persistence = log_.get_persistence();
  const uint64_t own_limit_bytes =
      persistence != nullptr
          ? persistence->get_push_limit()
          : server_.directory.get_budget().get_unsynced_push_limit(log_.get_state().tables.get_state_bytes());
  const uint64_t limit_bytes = std::min({own_limit_bytes, downstream_limit_bytes_, server_.limits.pending_push_bytes});
  return limit_bytes < server_.limits.staged_bytes ? limit_bytes : kNoLimit;
}

std::optional<uint64_t> DiskAdmission::take_report() {
  const uint64_t limit_bytes = get_limit_bytes();
  return std::exchange(reported_limit_bytes_, limit_bytes) != limit_bytes ? std::optional(limit_bytes) : std::nullopt;
}

uint64_t DiskAdmission::get_unapplied_bytes() const {
  return log_.get_retained_bytes() + next_stage_.get_deferred_bytes();
}

bool DiskAdmission::is_within_limit(uint64_t limit_bytes) const {
  return get_unapplied_bytes() + log_.get_state().sessions.get_staged_bytes() < limit_bytes;
}

void DiskAdmission::submit_request(Buffer request) {
  const auto& header = get_header<RequestHeader>(request);
  // The first push of each new client would otherwise precede those of all clients that have advanced their clocks.
  if (header.operation == Operation::kFence && has_waiting_fragments() && !is_bug_seeded("new_client_keeps_its_clock"))
    replies_.report_later_push(header, latest_start_time_);
  if (header.operation != Operation::kStage) return next_stage_.submit_request(std::move(request));

  const bool is_staged = (header.flags & kApplyOnArrival) == 0;
  if (is_staged && is_large_fragment(request)) {
    add_waiting_fragment(std::move(request));
    return admit_waiting_fragments();
  }
  const uint64_t limit_bytes = get_limit_bytes();
  if (limit_bytes == kNoLimit) return next_stage_.submit_request(std::move(request));
  // Each worker's oldest small push may be staged beyond the limit. It has a margin, because the waiting fragments keep
  // the log at the limit.
  const bool is_pipelined = is_staged && header.sequence > header.commit.sequence + 1;
  const uint64_t margin_bytes =
      limit_bytes > 0 ? std::min<uint64_t>(kTargetRequestBytes + 2 * limit_bytes, kMaxRequestBytes) : 0;
  const bool is_admitted =
      is_pipelined ? is_within_limit(limit_bytes) : get_unapplied_bytes() < limit_bytes + margin_bytes;
  if (is_admitted) return next_stage_.submit_request(std::move(request));
  replies_.refuse_request(request, {ReplyCode::kRetry});
}

void DiskAdmission::add_waiting_fragment(Buffer fragment) {
  if (waiting_fragments_.empty()) progress_time_ = server_.transport.get_time();
  const auto& header = get_header<RequestHeader>(fragment);
  if (const std::optional<Duration> start_time = header.get_push_start_time()) {
    latest_start_time_ = std::max(latest_start_time_, *start_time);
    if (latest_start_time_ - *start_time > kToleratedClockSkew) replies_.report_later_push(header, latest_start_time_);
  }
  const std::pair key(PushKey{header.get_push_start_time().value_or(Duration{}), header.worker, header.sequence},
                      std::pair(header.fragment_index, header.arc));
  if (const auto position = waiting_fragments_.find(key); position != waiting_fragments_.end()) {
    const Buffer replaced = take_fragment(position);
    const auto& other = get_header<RequestHeader>(replaced);
    const bool is_same_request = other.client == header.client && other.request_id == header.request_id;
    if (!is_same_request) replies_.refuse_request(replaced, {ReplyCode::kRetry});
  }
  waiting_bytes_ += fragment.size();
  waiting_fragments_[key] = std::move(fragment);
  const uint64_t max_waiting_bytes = std::min<uint64_t>(
      std::max<uint64_t>(staging_budget_.get_range_share(), kMaxRequestBytes), server_.limits.staged_bytes);
  while (waiting_bytes_ > max_waiting_bytes && waiting_fragments_.size() > 1)
    replies_.refuse_request(take_fragment(std::prev(waiting_fragments_.end())), {ReplyCode::kRetry});
}

Buffer DiskAdmission::take_fragment(WaitingFragments::iterator position) {
  Buffer fragment = std::move(position->second);
  waiting_bytes_ -= fragment.size();
  waiting_fragments_.erase(position);
  return fragment;
}

bool DiskAdmission::is_current_push_in_flight() const {
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    const auto& header = get_header<RequestHeader>(log_.get_entry(index));
    if (header.worker == current_push_.worker && header.sequence == current_push_.sequence) return true;
  }
  return next_stage_.get_deferred_bytes() > 0;
}

const SessionRecord* DiskAdmission::find_staging_session(const PushKey& push, const Ballot& ballot) const {
  const SessionRecord* record = log_.get_state().sessions.find_staging_record(push.worker, push.sequence);
  return record != nullptr && (record->ballot == ballot || !record->is_open) ? record : nullptr;
}

void DiskAdmission::forget_finished_pushes() {
  std::erase_if(admitted_pushes_, [this](const auto& entry) {
    const auto& [key, push] = entry;
    return push.last_index <= log_.get_applied_index() && find_staging_session(key, push.ballot) == nullptr;
  });
}

bool DiskAdmission::has_blocked_older_push(Duration timeout) const {
  return !waiting_fragments_.empty() && waiting_fragments_.begin()->first.first < current_push_ &&
         server_.transport.get_time() - current_push_time_ > timeout && !is_bug_seeded("no_push_preemption");
}

std::optional<WorkerId> DiskAdmission::find_blocking_worker() const {
  if (!has_blocked_older_push(kPushStallTimeout) || find_current_session() == nullptr) return std::nullopt;
  record_probe("push_blocks_older_push");
  return current_push_.worker;
}

std::vector<SessionRecord> DiskAdmission::list_waiting_sessions() const {
  std::vector<SessionRecord> sessions;
  for (const auto& [key, fragment] : waiting_fragments_) {
    const auto& header = get_header<RequestHeader>(fragment);
    if (sessions.empty() || sessions.back().worker != header.worker)
      sessions.push_back({header.worker, to_underlying(header.client)});
  }
  return sessions;
}

// Each new epoch would otherwise stage one more push.
void DiskAdmission::adopt_staged_push() {
  if (current_push_ == PushKey{}) {
    const Buffer fragment = log_.get_state().sessions.find_largest_push().fragment;
    if (fragment.empty() || !is_large_fragment(fragment)) return;
    const auto& header = get_header<RequestHeader>(fragment);
    const auto is_same_push = [&](const auto& entry) {
      return entry.first.worker == header.worker && entry.first.sequence == header.sequence;
    };
    if (std::ranges::any_of(admitted_pushes_, is_same_push)) return;
    current_push_ = {kUnknownStartTime, header.worker, header.sequence};
    current_ballot_ = header.ballot;
    current_push_time_ = server_.transport.get_time();
  }
  if (current_push_.start_time != kUnknownStartTime) return;
  for (const auto& [key, fragment] : waiting_fragments_) {
    if (key.first.worker == current_push_.worker && key.first.sequence == current_push_.sequence)
      current_push_ = key.first;
  }
}

DiskAdmission::WaitingFragments::iterator DiskAdmission::select_fragment() {
  const TimePoint now = server_.transport.get_time();
  adopt_staged_push();
  // Invariant: no push waits for a later one of its own worker, which commits only after it. A gateway or a retry can
  // let the later one arrive first, and would do so again after a recovery.
  const PushKey& oldest_push = waiting_fragments_.begin()->first.first;
  if (oldest_push.worker == current_push_.worker && oldest_push.sequence < current_push_.sequence &&
      !is_bug_seeded("later_push_keeps_its_turn")) {
    record_probe("push_overtakes_its_successor");
    current_push_ = oldest_push;
  }
  auto position = waiting_fragments_.lower_bound({current_push_, {0, Arc{0, 0}}});
  if (position == waiting_fragments_.end() || position->first.first != current_push_) {
    if (is_current_push_in_flight()) {
      current_push_time_ = now;
      return waiting_fragments_.end();
    }
    if (const SessionRecord* session = find_current_session()) {
      if (!session->is_open && is_bug_seeded("fenced_push_is_never_preempted")) return waiting_fragments_.end();
      if (!has_blocked_older_push(session->is_open ? kPreemptionTimeout : kFencedPreemptionTimeout))
        return waiting_fragments_.end();
      record_probe("push_preempted");
    } else if (forget_finished_pushes();
               !admitted_pushes_.empty() && admitted_pushes_.begin()->first < waiting_fragments_.begin()->first.first) {
      // An older push is between two fragments. If a younger one overtook it here only, one would have to be aborted.
      record_probe("older_push_keeps_its_turn");
      current_push_ = admitted_pushes_.begin()->first;
      current_ballot_ = admitted_pushes_.begin()->second.ballot;
      current_push_time_ = now;
      return waiting_fragments_.end();
    }
    position = waiting_fragments_.begin();
    current_push_ = position->first.first;
  }
  current_push_time_ = now;
  current_ballot_ = get_header<RequestHeader>(position->second).ballot;
  // One fragment is admitted however full the log is, so that small pushes do not starve a large one.
  const uint64_t limit_bytes = get_large_push_limit();
  const bool has_room = limit_bytes > 0 && (get_unapplied_bytes() < limit_bytes || !is_current_push_in_flight());
  return has_room ? position : waiting_fragments_.end();
}

void DiskAdmission::admit_waiting_fragments() {
  // A raised limit must not release more in one loop iteration than a few requests.
  for (size_t admitted_bytes = 0; !waiting_fragments_.empty() && admitted_bytes < kMaxRequestBytes &&
                                  log_.get_retained_bytes() <= server_.limits.retained_bytes;) {
    const auto position = is_within_limit(get_large_push_limit()) ? waiting_fragments_.begin() : select_fragment();
    if (position == waiting_fragments_.end()) break;
    admitted_bytes += position->second.size();
    progress_time_ = server_.transport.get_time();
    // A push that states no start time has no turn to keep.
    if (const auto& header = get_header<RequestHeader>(position->second); header.get_push_start_time())
      admitted_pushes_[position->first.first] = {header.ballot, log_.get_last_index() + 1};
    next_stage_.submit_request(take_fragment(position));
  }
  if (waiting_fragments_.empty()) return;
  record_probe("fragment_waits_for_disk");
  poll_timer_.fire_within(kAdmissionPollInterval);
}

void DiskAdmission::refuse_waiting_fragments() {
  while (!waiting_fragments_.empty())
    replies_.refuse_request(take_fragment(waiting_fragments_.begin()), {ReplyCode::kRetry});
}

void DiskAdmission::handle_tick() {
  forget_finished_pushes();
  if (server_.transport.get_time() - progress_time_ > kQueueStallTimeout) return refuse_waiting_fragments();
  // The push of each dead worker would hold up the queue until a manager has recovered it.
  for (auto next = waiting_fragments_.begin(); next != waiting_fragments_.end();) {
    const auto position = next++;
    if (!server_.clients.is_active(get_header<RequestHeader>(position->second).client))
      replies_.refuse_request(take_fragment(position), {ReplyCode::kRetry});
  }
}

}  // namespace chainps
