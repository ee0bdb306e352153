#pragma once

#include "checkpoint_tools/save.h"

// Blocking operations on the checkpoint files of all reachable servers. They throw Error.
namespace chainps {

/// Returns the newest manifest in `directory` on the servers.
Manifest download_manifest(const ClusterFile& cluster, const std::string& directory, Duration timeout);

/// Copies one intact file of each range, then the manifest, from `directory` on the servers to `output_directory`.
/// With `is_volatile`, the copies are not durable.
Manifest gather_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                           const std::filesystem::path& output_directory, Duration timeout, bool is_volatile = false);

/// Returns kIoError if a writer of `manifest` does not see the file of the first range, so that `directory` is not
/// shared, and kUnavailable if one cannot be checked within `timeout`. `map` must contain every writer.
Status check_shared_directory(const ClusterFile& cluster, const ClusterMap& map, const std::string& directory,
                              const Manifest& manifest, Duration timeout);

/// Returns an error unless some server lists all files of `entry` and of its ancestors, which are on shared storage.
Status check_chain_files(const ClusterFile& cluster, const CheckpointCatalog& catalog, const CatalogEntry& entry,
                         Duration timeout);

void remove_checkpoints(const ClusterFile& cluster, std::vector<std::string> directories);

}  // namespace chainps
