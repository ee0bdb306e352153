#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "base/time.h"
#include "checkpoint/catalog.h"
#include "net/cluster_file.h"

namespace chainps {

/// How long checkpoint tools wait without progress.
inline constexpr Duration kCheckpointTimeout = 60s;

/// Has the servers write a checkpoint to `directory`, and returns once it is synced. It waits for a checkpoint in
/// progress, and starts again when a server fails. Throws Error, also after `timeout` without progress or of failures.
/// With `parent`, whose files it does not read, each range that knows its changes since then writes only those.
Manifest write_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                          Duration timeout = kCheckpointTimeout, const std::stop_token& stop_token = {},
                          const std::function<void()>& before_publication = {},
                          const std::optional<CheckpointParent>& parent = {});

/// Likewise for a checkpoint that the caller reads and removes at once. Its files may stay in the page cache.
Manifest write_volatile_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory, Duration timeout,
                                   const std::stop_token& stop_token, const std::optional<CheckpointParent>& parent);

/// Takes a manual checkpoint: write_checkpoint(), after which the managers add it to their catalog.
Manifest save_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                         Duration timeout = kCheckpointTimeout, const std::stop_token& stop_token = {},
                         const std::function<void()>& before_publication = {},
                         const std::optional<CheckpointParent>& parent = {});

/// Returns the checkpoint at `location` as the parent of one at `directory`. Throws unless a restore could follow it.
CheckpointParent find_parent(const ClusterFile& cluster, const std::string& location, const std::string& directory,
                             Duration timeout);

/// Returns a new path in the cluster's checkpoint directory. Such paths sort by time.
std::filesystem::path make_automatic_checkpoint_path(const ClusterFile& cluster);

}  // namespace chainps
