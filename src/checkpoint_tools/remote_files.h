#pragma once

#include "checkpoint_tools/save.h"

// Blocking operations on the checkpoint files of all reachable servers. They throw Error.
namespace chainps {

/// Copies one intact file of each range, then the manifest, from `directory` on the servers to `output_directory`.
Manifest gather_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                           const std::filesystem::path& output_directory, Duration timeout);

/// Whether, for each range of the checkpoint in `directory`, one of `servers` can open the copy that was written under
/// its name. Throws kNotFound if no server has a manifest.
bool has_copy_of_each_range(const ClusterFile& cluster, const std::string& directory,
                            const std::vector<ServerInfo>& servers, Duration timeout);

void remove_checkpoints(const ClusterFile& cluster, const std::vector<std::string>& directories);

}  // namespace chainps
