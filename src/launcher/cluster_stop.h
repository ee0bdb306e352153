#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <optional>
#include <span>

#include "base/time.h"
#include "launcher/cluster_record.h"

namespace chainps {

struct StopOptions {
  std::filesystem::path output_directory;  // Of the checkpoint. Empty: it is the next periodic one.
  bool discards_model = false;             // Saves nothing, and makes the next start begin empty.
  /// Optional, and polled on another thread. Once it returns true, the saves no longer wait for the checkpoint.
  std::function<bool()> is_urgent;
};

struct StopOutcome {
  std::optional<std::filesystem::path> checkpoint;  // If this stop has taken one.
  std::string warning;
  Status status;  // An error unless the model is known to be saved, and the requested `output_directory` holds it.
};

/// Only the launcher learns how the servers that it has started exit.
struct ServerExit {
  ProcessId process;
  std::shared_future<int> wait_status;
};

/// Takes a checkpoint in `directory`, or the next periodic one if that is empty, and returns its directory. Throws
/// kCancelled soon after `is_cancelled`, which runs on another thread, has returned true.
std::filesystem::path take_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                                      Duration timeout, const std::function<bool()>& is_cancelled);

/// Holds the space that a stop needs on a full disk for etcd, the logs and the record. Best effort.
void reserve_stop_space(const std::filesystem::path& data_directory);
void release_stop_space(const std::filesystem::path& data_directory);

/// Takes a checkpoint, and then stops the servers unless the cluster is temporary. Sets `record.phase` to kStopped if
/// they have saved the model. Throws if the cluster must keep running. Needs the lock of the data directory.
StopOutcome save_model(const std::filesystem::path& data_directory, ClusterRecord& record, const StopOptions& options,
                       std::span<const ServerExit> server_exits);

}  // namespace chainps
