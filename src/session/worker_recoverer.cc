#include "session/worker_recoverer.h"

namespace chainps {

void WorkerRecoverer::update_map(const ClusterMap& map) {
  if (router_) return router_->update_map(map);
  router_.emplace(transport_, map, RouterOptions{});
}

void WorkerRecoverer::recover_worker(WorkerId worker) {
  if (!router_) return;
  const auto [position, is_new] = recoveries_.try_emplace(
      worker, *router_, worker, 0, [this, worker](const Status& status) { handle_outcome(worker, status); });
  if (is_new) position->second.start_attempt();
}

void WorkerRecoverer::handle_outcome(WorkerId worker, const Status& status) {
  Recovery& recovery = recoveries_.at(worker);
  // The first attempt does not know the session's ballot, so its failure is no sign of a competing recovery.
  if (status.code == StatusCode::kConflict && recovery.get_attempt_count() == 1) return recovery.start_attempt();
  recoveries_.erase(worker);
}

}  // namespace chainps
