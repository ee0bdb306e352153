#pragma once

#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/save.h"

// A restore replaces the cluster in etcd by a new one, which admits no worker until every row is loaded. The managers
// carry it out (see RestoreDriver), and the running servers start again within their processes. The functions block,
// and throw Error. They may be repeated after an interruption.
namespace chainps {

using ProgressReporter = std::function<void(const std::string& line)>;

struct RestoreOptions {
  std::string location;             // Of the checkpoint. Empty: an empty model.
  CheckpointId expected_id{};       // If the caller has chosen it from the catalog. 0: any.
  uint32_t server_count = 0;        // Other than spares. 0: those that run or, if they are too few, the cluster file's.
  uint32_t range_count = 0;         // 0: that of the managers' cluster file.
  uint64_t memory_limit_bytes = 0;  // Of each server, to check while none runs. 0: unknown.
  bool assumes_stopped = false;     // The servers that do not answer are off.
  bool is_offline = false;          // No manager or server runs, so only etcd and this machine's files are used.
  bool verifies_only = false;
  Duration timeout = kCheckpointTimeout;  // For each wait without progress.
  ProgressReporter report_progress;       // Optional.
  /// If set, the queues keep the shards that were added since the checkpoint, and their seals.
  std::filesystem::path cluster_file;
  /// Optional. Returns those of a checkpoint's tables that keep their current state, or their absence. That takes a
  /// temporary checkpoint of the running cluster, and pushes after it are undone in these tables too.
  std::function<std::vector<TableId>(const std::vector<TableRecord>&)> select_kept_tables;
};

/// Verifies the checkpoint, and then replaces the cluster in etcd. Any earlier failure leaves the cluster unchanged.
Manifest request_restore(const ClusterFile& cluster, const RestoreOptions& options);

/// Does the same, and returns once the restore has finished. Meanwhile it loads the files that this machine has and no
/// server does. If the servers are stopped, it waits a day for their start.
Manifest restore_checkpoint(const ClusterFile& cluster, const RestoreOptions& options);

}  // namespace chainps
