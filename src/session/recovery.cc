#include "session/recovery.h"

#include "base/check.h"
#include "base/test_hooks.h"
#include "session/router.h"
#include "session/session_compaction.h"

namespace chainps {
namespace {
constexpr uint64_t kMaxRoundIncrement = 1 << 16;
}

void Recovery::start_attempt(Duration delay) {
  ++attempt_count_;
  highest_round_ += round_increment_;
  // Other workers' deletions keep raising the round that a new record needs, so repeated attempts must outpace them.
  round_increment_ = phase_ == Phase::kPreempted ? std::min(16 * round_increment_, kMaxRoundIncrement) : 1;
  ballot_ = {highest_round_, get_router().get_routes().get_hello().client};
  phase_ = Phase::kFencing;
  commit_ = {};
  staged_.clear();
  const RequestHeader header{.operation = Operation::kFence, .worker = worker_, .ballot = ballot_};
  send_request(encode_frame(header, FenceRequest{owner_}), 0, delay);
}

void Recovery::delete_records(const Ballot& ballot, Completion handler) {
  start_deletion({make_request({.operation = Operation::kCloseSession, .worker = worker_, .ballot = ballot})},
                 std::move(handler));
}

void Recovery::compact_records(Completion handler) {
  start_deletion(build_compaction_requests(get_router().get_routes().get_map(), worker_, ballot_, commit_),
                 std::move(handler));
}

void Recovery::delete_home_record(Completion handler) {
  const RequestHeader header{.operation = Operation::kCloseSession,
                             .arc = get_home_arc(worker_),
                             .worker = worker_,
                             .ballot = ballot_,
                             .commit = commit_};
  start_deletion({make_request(header)}, std::move(handler));
}

void Recovery::start_deletion(std::vector<Buffer> requests, Completion handler) {
  handler_ = std::move(handler);
  phase_ = Phase::kDeleting;
  for (Buffer& request : requests) send_request(std::move(request));
  if (requests.empty()) finish_attempt({});
}

void Recovery::handle_reply(const Reply& reply) {
  if (reply.status.code == StatusCode::kConflict) {
    // The remaining replies are awaited, so that the next ballot exceeds those of all ranges.
    highest_round_ = std::max(highest_round_, decode_value<Ballot>(reply.body)->round);
    phase_ = Phase::kPreempted;
  } else if (reply.status.code == StatusCode::kNotFound && !is_anonymous(worker_)) {
    phase_ = Phase::kPreempted;  // A recovery with a higher ballot has compacted the record that this one fenced.
  } else if (!reply.status.is_ok()) {
    return finish_attempt(reply.status);
  } else if (phase_ == Phase::kFencing) {
    add_fence_reply(*decode_value<FenceReply>(reply.body));
  }
  if (has_pending_requests()) return;

  switch (phase_) {
    case Phase::kFencing:
      return resolve_pushes();
    case Phase::kPreempted:
      record_probe("recovery_preempted");
      return finish_attempt({StatusCode::kConflict, "a higher ballot preempted the recovery"});
    case Phase::kResolving:
    case Phase::kDeleting:
      return finish_attempt({});
  }
}

// The router delivers replies whose arcs cover the ring exactly once, so no row is counted twice.
void Recovery::add_fence_reply(const FenceReply& reply) {
  if (reply.commit.sequence >= commit_.sequence) commit_ = reply.commit;
  initial_sequence_ = std::max(initial_sequence_, reply.initial_sequence);
  for (StagedSummary fragment : reply.staged) {
    StagedSummary& push = staged_[fragment.sequence];
    fragment.row_count += push.row_count;
    push = fragment;
  }
}

void Recovery::resolve_pushes() {
  // Every range is fenced, so no push can become complete after this decision.
  CHAINPS_CHECK(phase_ == Phase::kFencing && !has_pending_requests());
  for (const auto& [sequence, push] : staged_) {
    if (sequence <= commit_.sequence) continue;
    const bool is_next_and_complete = sequence == commit_.sequence + 1 && push.row_count == push.total_row_count;
    // A push that any range applied on arrival commits even if it is incomplete, or its predecessor reached no range:
    // repeating it would apply that part twice.
    if (is_next_and_complete || push.is_applied) {
      record_probe("recovery_completed_push");
      if (!is_bug_seeded("recovery_drops_staged_push")) commit_ = {sequence, push.step};
    } else {
      record_probe("recovery_dropped_push");
    }
  }
  if (commit_.sequence == 0 && staged_.empty()) commit_.sequence = initial_sequence_;
  phase_ = Phase::kResolving;
  send_request(
      make_request({.operation = Operation::kResolve, .worker = worker_, .ballot = ballot_, .commit = commit_}));
}

void Recovery::finish_attempt(const Status& status) {
  cancel_requests();
  Completion{handler_}(status);  // A copy, because the handler may destroy this object.
}

}  // namespace chainps
