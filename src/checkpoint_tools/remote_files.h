#pragma once

#include "checkpoint/chain.h"
#include "checkpoint_tools/save.h"

// Blocking operations on the checkpoint files of all reachable servers. They throw Error.
namespace chainps {

/// Returns the newest manifest in `directory` on the servers.
Manifest download_manifest(const ClusterFile& cluster, const std::string& directory, Duration timeout);

/// Returns the checkpoint at `location`, whose manifest may be given, and then its ancestors. Unless the given manifest
/// is of a whole checkpoint, one server must see a file of each of their ranges, as on shared storage.
std::vector<CheckpointChain::Checkpoint> download_chain(const ClusterFile& cluster, const std::string& location,
                                                        const std::optional<Manifest>& manifest, Duration timeout);

enum class GatherMode : uint8_t {
  kBackup,         // Durable, and with the ancestors of an increment.
  kVolatileFiles,  // Neither.
};

/// Copies one intact file of each range, then the manifest, from `directory` on the servers to `output_directory`.
Manifest gather_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                           const std::filesystem::path& output_directory, Duration timeout,
                           GatherMode mode = GatherMode::kBackup);

/// Returns kIoError if a writer of `manifest` does not see the file of the first range, so that `directory` is not
/// shared, and kUnavailable if one cannot be checked within `timeout`. `map` must contain every writer.
Status check_shared_directory(const ClusterFile& cluster, const ClusterMap& map, const std::string& directory,
                              const Manifest& manifest, Duration timeout);

/// Returns an error unless some server lists all files of `entry` and of its ancestors, which are on shared storage.
Status check_chain_files(const ClusterFile& cluster, const CatalogEntry& entry, Duration timeout);
/// Likewise, and the servers verify the checksums of those files, each a part of them.
Status verify_chain_files(const ClusterFile& cluster, const CatalogEntry& entry, Duration timeout,
                          const std::stop_token& stop_token = {});

/// Returns the path under which `catalog` lists the directory `location`, or else `location`. With `id`, it does not
/// examine the paths of other checkpoints.
std::string find_listed_spelling(const CheckpointCatalog& catalog, const std::string& location, CheckpointId id = {});

/// Returns the saved entry of the directory `location`, or else of the checkpoint in it. Throws kNotFound without one.
CatalogEntry find_saved_entry(const ClusterFile& cluster, const CheckpointCatalog& catalog, const std::string& location,
                              Duration timeout);

}  // namespace chainps
