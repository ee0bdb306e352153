#pragma once

#include <map>
#include <optional>
#include <vector>

#include "session/worker_recoverer.h"

namespace chainps {

/// Recovers the sessions that servers report as abandoned. Every manager receives the same reports, so they take turns
/// instead of preempting each other: the next one starts only if the reports continue.
class RecoveryScheduler {
 public:
  RecoveryScheduler(Transport& transport, uint32_t manager_index, uint32_t manager_count)
      : transport_(transport), manager_index_(manager_index), manager_count_(manager_count) {}

  void record_reports(const std::vector<WorkerId>& workers, RecoveryGoal goal, const ClusterMap& map);
  /// See WorkerRecoverer::create_records().
  void create_records(OwnerNumber owner, const ClusterMap& map);
  void update_map(const ClusterMap& map);
  /// Forgets the workers that are no longer reported, and closes the connections to servers once none is left.
  void handle_tick();

 private:
  struct AbandonedWorker {
    TimePoint attempt_time;
    TimePoint report_time;
  };

  Transport& transport_;
  uint32_t manager_index_;
  uint32_t manager_count_;
  std::map<WorkerId, AbandonedWorker> workers_;
  std::optional<WorkerRecoverer> recoverer_;
};

}  // namespace chainps
