#include "session/worker_recoverer.h"

namespace chainps {

void WorkerRecoverer::update_map(const ClusterMap& map) {
  if (router_) return router_->update_map(map);
  router_.emplace(transport_, map, RouterOptions{});
}

void WorkerRecoverer::recover_worker(WorkerId worker, RecoveryGoal goal) {
  if (!router_) return;
  const auto [position, is_new] = recoveries_.try_emplace(
      worker, *router_, worker, 0, std::bind_front(&WorkerRecoverer::handle_outcome, this, worker, goal));
  if (is_new) position->second.start_attempt();
}

void WorkerRecoverer::handle_outcome(WorkerId worker, RecoveryGoal goal, const Status& status) {
  Recovery& recovery = recoveries_.at(worker);
  // The first attempt does not know the session's ballot, so its failure is no sign of a competing recovery.
  if (status.code == StatusCode::kConflict && recovery.get_attempt_count() == 1) return recovery.start_attempt();
  if (goal == RecoveryGoal::kDeleteRecords && (status.is_ok() || status.code == StatusCode::kNotFound)) {
    return recovery.delete_records(status.is_ok() ? recovery.get_ballot() : Ballot{},
                                   [this, worker](const Status&) { recoveries_.erase(worker); });
  }
  recoveries_.erase(worker);
}

}  // namespace chainps
