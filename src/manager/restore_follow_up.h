#pragma once

#include "checkpoint_tools/removal.h"
#include "manager/etcd_client.h"
#include "manager/restore.h"
#include "queue/queue_backup.h"

// The functions block, and throw Error.
namespace chainps {

/// The work that remains once a restore has admitted workers. The command stores it in etcd before it replaces the
/// cluster, so that the managers do it if the command is interrupted. Each step may be repeated.
struct RestoreFollowUp {
  static constexpr const char* kKey = "restore-follow-up";
  /// Larger `queues` stay in the command's memory. Each attempt to store them takes that space in etcd's database.
  static constexpr size_t kMaxQueueBytes = 4 * kMiB;

  uint64_t restore_id = 0;
  FileHold hold;                    // To release.
  ClusterId checkpoint_cluster{};   // `queues` continue the queues of that cluster's checkpoints.
  std::vector<QueueBackup> queues;  // Their later shards and seals are to be added.
};

/// Returns the queues of the running cluster. Throws if it is unreadable, or if `manifest` is of an unrelated model.
std::vector<QueueBackup> read_current_queues(const std::filesystem::path& cluster_file, const Manifest& manifest,
                                             Duration timeout);

/// Adds the shards and seals that the restored queues lack. `report_progress` is optional.
void restore_queues(Client& client, const std::vector<QueueBackup>& queues, const ProgressReporter& report_progress);

/// Whether etcd has a follow-up of the restore that has created its cluster.
bool has_restore_follow_up(EtcdClient& etcd);
/// Does that follow-up, if its restore has finished, and then clears it.
void run_restore_follow_up(const ClusterFile& cluster, const std::filesystem::path& cluster_file, EtcdClient& etcd,
                           Duration timeout, const ProgressReporter& report_progress);

}  // namespace chainps
