#pragma once

#include <map>
#include <optional>

#include "session/recovery.h"
#include "session/router.h"

namespace chainps {

/// Completes or discards, on behalf of a manager, the pushes that dead workers left staged. It may be destroyed at any
/// time, which closes its connections.
class WorkerRecoverer {
 public:
  explicit WorkerRecoverer(Transport& transport) : transport_(transport) {}

  /// `map` must have ranges.
  void update_map(const ClusterMap& map);
  /// Starts a recovery that leaves the owner unchanged, unless one is running for `worker` or there is no map yet.
  /// It gives up when it is preempted or a range has no record: servers report the worker again if necessary.
  void recover_worker(WorkerId worker);

  [[nodiscard]] bool is_idle() const { return recoveries_.empty(); }
  [[nodiscard]] size_t get_active_count() const { return recoveries_.size(); }

 private:
  void handle_outcome(WorkerId worker, const Status& status);

  Transport& transport_;
  std::optional<Router> router_;
  std::map<WorkerId, Recovery> recoveries_;
};

}  // namespace chainps
