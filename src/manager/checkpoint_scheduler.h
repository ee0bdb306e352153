#pragma once

#include <functional>
#include <thread>

#include "checkpoint/periodic_timer.h"
#include "checkpoint_tools/save.h"
#include "manager/catalog_store.h"
#include "os/background_task.h"

namespace chainps {

/// Takes the next periodic checkpoint at once, in the calling thread. Throws Error unless it or a later one is saved.
void take_periodic_checkpoint(const ClusterFile& cluster, const std::string& directory,
                              const std::stop_token& stop_token, Duration timeout = kCheckpointTimeout);

/// Takes the periodic checkpoints, on its own thread. Every manager has one, and there is no leader: once the
/// next is due, whichever first appends its entry to the catalog takes it.
class CheckpointScheduler {
 public:
  /// Returns the manager's status. Called on the scheduler's thread.
  using StatusQuery = std::function<StatusResponse()>;

  CheckpointScheduler(ClusterFile cluster, CatalogStore& store, StatusQuery query_status);

 private:
  void poll_catalog(const std::stop_token& stop_token);

  ClusterFile cluster_;
  CatalogStore& store_;
  StatusQuery query_status_;
  bool has_relocated_ = false;
  PeriodicTimer timer_{cluster_.checkpoint_interval_s * 1s};
  std::string unconfirmed_directory_;  // Of the last start, which etcd may have applied without confirming it.
  BackgroundTask removal_;
  std::jthread thread_;
};

}  // namespace chainps
