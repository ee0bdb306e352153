#pragma once

#include "checkpoint/catalog.h"
#include "net/cluster_file.h"

// The removal of checkpoints, and the pins that prevent it. The functions block, and throw Error.
namespace chainps {

/// Keeps another cluster's retention from removing the checkpoints in `directories`, by pin files that expire.
struct FileHold {
  std::vector<std::string> directories;
  CheckpointId id{};  // Random.
  int64_t expiry_unix_time_s = 0;
};

/// The only function that has servers remove a checkpoint. The id of a target is 0 if its directory may have any. It
/// keeps a directory that has a pin or a hold on any reachable server, or another checkpoint. Returns an outcome for
/// each.
std::vector<RemovalOutcome> remove_checkpoints(const ClusterFile& cluster, const std::vector<CatalogEntry>& targets);

/// Creates or removes the files of `hold` wherever this machine or a server sees a manifest. Logs a failure, because a
/// restore needs no write access.
void store_file_hold(const ClusterFile& cluster, const FileHold& hold, bool is_held, bool uses_servers);

/// Removes a checkpoint that the catalog never lists as saved. Logs a failure, which only leaves files behind.
void remove_temporary_checkpoint(const ClusterFile& cluster, const std::string& location);

/// Pins or unpins the checkpoint at `location`, in the catalog and beside its files and those of its ancestors.
void set_checkpoint_pin(const ClusterFile& cluster, const std::string& location, bool is_pinned, Duration timeout);

}  // namespace chainps
