#pragma once

#include <functional>
#include <thread>

#include "manager/checkpoint_records.h"
#include "manager/etcd_client.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Returns a new path in `checkpoint_directory`. If that is relative, the path is beside the last periodic checkpoint,
/// because `cluster` may be a copy of the managers' file in another directory. Throws Error.
std::filesystem::path make_periodic_checkpoint_path(ClusterFile cluster);

/// Takes the next periodic checkpoint at once, in the calling thread. Throws Error unless it or a later one is saved.
void take_periodic_checkpoint(const ClusterFile& cluster, const std::string& directory,
                              const std::stop_token& stop_token);

/// Takes the periodic checkpoints, on its own thread. Every manager has one, and there is no leader: once the history
/// in etcd has been unchanged for the interval, whichever first appends to it takes the next checkpoint.
class CheckpointScheduler {
 public:
  /// Called repeatedly on the scheduler's thread, once there is a checkpoint.
  using StatusHandler = std::function<void(CheckpointStatus)>;

  CheckpointScheduler(ClusterFile cluster, std::shared_ptr<EtcdGeneration> generation, StatusHandler status_handler);

 private:
  void poll_history(const std::stop_token& stop_token);
  void take_checkpoint(const std::string& directory, const std::stop_token& stop_token);

  ClusterFile cluster_;
  StatusHandler status_handler_;
  EtcdClient etcd_;
  std::string stored_history_;
  std::string unconfirmed_directory_;  // Of the last start record whose swap failed or timed out.
  TimePoint change_time_ = std::chrono::steady_clock::now();
  std::jthread thread_;
};

}  // namespace chainps
