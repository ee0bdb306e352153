#pragma once

#include <map>
#include <optional>

#include "session/recovery.h"
#include "session/router.h"

namespace chainps {

enum class RecoveryGoal : uint8_t {
  kResolvePushes,
  kDeleteRecords,  // A named worker keeps the record of its home range, and with it its last step.
  kForgetWorker,   // Deletes that record too.
};

/// Completes or discards, on behalf of a manager, the pushes that dead workers left staged. It may be destroyed at any
/// time, which closes its connections.
class WorkerRecoverer {
 public:
  explicit WorkerRecoverer(
      Transport& transport, Completion handle_failure = [](const Status&) {})
      : transport_(transport), handle_failure_(std::move(handle_failure)) {}

  /// `map` must have ranges.
  void update_map(const ClusterMap& map);
  /// Starts a recovery that leaves the owner unchanged, unless one is running for `worker` or there is no map yet.
  /// It gives up when it is preempted: servers report the worker again if necessary.
  void recover_worker(WorkerId worker, RecoveryGoal goal = RecoveryGoal::kResolvePushes);

  /// Creates the records of the anonymous worker with the new number `owner`, on each range that still accepts that.
  /// There must be a map.
  void create_records(OwnerNumber owner);

  [[nodiscard]] bool is_idle() const {
    return recoveries_.empty() && !(creations_ && creations_->has_pending_requests());
  }
  [[nodiscard]] size_t get_active_count() const { return recoveries_.size(); }

 private:
  struct UnawaitedRequests final : RequestGroup {
    using RequestGroup::RequestGroup;
    void handle_reply(const Reply& /*reply*/) override {}
  };

  void handle_outcome(WorkerId worker, RecoveryGoal goal, const Status& status);
  void finish_recovery(WorkerId worker, const Status& status);

  Transport& transport_;
  Completion handle_failure_;
  std::optional<Router> router_;
  std::optional<UnawaitedRequests> creations_;
  std::map<WorkerId, Recovery> recoveries_;
};

}  // namespace chainps
