#include "session/worker_recoverer.h"

namespace chainps {

void WorkerRecoverer::update_map(const ClusterMap& map) {
  if (router_) return router_->update_map(map);
  router_.emplace(transport_, map, RouterOptions{});
  creations_.emplace(*router_);
}

// Invariant: however late this FENCE arrives, it disturbs no session. Its ballot is below that of every recovery, and a
// range that has deleted the worker's record refuses the number.
void WorkerRecoverer::create_records(OwnerNumber owner) {
  constexpr size_t kMaxPendingCount = 1 << 14;
  if (creations_->get_pending_count() > kMaxPendingCount) creations_->cancel_requests();
  const RequestHeader header{.operation = Operation::kFence,
                             .worker = WorkerId{owner | kAnonymousWorkerBit},
                             .ballot = {.round = 0, .recoverer = ClientId{owner}}};
  creations_->send_request(encode_frame(header, FenceRequest{owner}));
}

void WorkerRecoverer::recover_worker(WorkerId worker, RecoveryGoal goal) {
  if (!router_) return;
  const auto [position, is_new] = recoveries_.try_emplace(
      worker, *router_, worker, kNoOwner, std::bind_front(&WorkerRecoverer::handle_outcome, this, worker, goal));
  if (is_new) position->second.start_attempt();
}

void WorkerRecoverer::handle_outcome(WorkerId worker, RecoveryGoal goal, const Status& status) {
  Recovery& recovery = recoveries_.at(worker);
  // The first attempt does not know the session's ballot, so its failure is no sign of a competing recovery.
  // Nobody reports a worker that is to be forgotten again, and concurrent deletions can make further ballots stale.
  const uint64_t max_attempt_count = goal == RecoveryGoal::kForgetWorker ? 64 : 2;
  if (status.code == StatusCode::kConflict && recovery.get_attempt_count() < max_attempt_count)
    return recovery.start_attempt();
  const Completion finish = std::bind_front(&WorkerRecoverer::finish_recovery, this, worker);
  if (goal == RecoveryGoal::kResolvePushes) return finish(status);
  if (is_anonymous(worker) && (status.is_ok() || status.code == StatusCode::kNotFound)) {
    return recovery.delete_records(status.is_ok() ? recovery.get_ballot() : Ballot{}, finish);
  }
  if (!status.is_ok()) return finish(status);
  recovery.compact_records([&recovery, goal, finish](const Status& outcome) {
    if (outcome.is_ok() && goal == RecoveryGoal::kForgetWorker) return recovery.delete_home_record(finish);
    finish(outcome);
  });
}

void WorkerRecoverer::finish_recovery(WorkerId worker, const Status& status) {
  if (!status.is_ok()) handle_failure_(status);
  recoveries_.erase(worker);
}

}  // namespace chainps
