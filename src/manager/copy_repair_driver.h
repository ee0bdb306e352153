#pragma once

#include <functional>
#include <thread>

#include "checkpoint/copy_repair.h"
#include "manager/catalog_store.h"
#include "net/event_loop.h"

namespace chainps {

/// Runs a CopyRepair, on its own thread, for each new checkpoint on the servers' own disks, and for all of them after a
/// server has left or joined. Every manager has one, and there is no leader.
class CopyRepairDriver {
 public:
  /// Returns the manager's map. Called on the driver's thread.
  using MapQuery = std::function<ClusterMap()>;

  CopyRepairDriver(ClusterFile cluster, CatalogStore& store, MapQuery query_map);

 private:
  void repair_checkpoints(const std::stop_token& stop_token);
  void repair_checkpoint(const ClusterMap& map, const CatalogEntry& entry, const std::stop_token& stop_token);
  /// Throws kCancelled after a stop request, and once the servers have changed.
  void run_loop(EventLoop& loop, const std::function<bool()>& condition, const std::stop_token& stop_token);

  ClusterFile cluster_;
  CatalogStore& store_;
  MapQuery query_map_;
  std::vector<ServerId> keepers_;
  std::map<CheckpointId, TimePoint> next_attempt_times_;  // Of the checkpoints that were examined with `keepers_`.
  TimePoint change_time_;                                 // Of `keepers_`.
  TimePoint map_check_time_;
  std::jthread thread_;
};

/// Whether the answering manager has yet to make copies of checkpoints after a change of the servers.
bool is_repairing_checkpoints(const StatusResponse& status);

}  // namespace chainps
