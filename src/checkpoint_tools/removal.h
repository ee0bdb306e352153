#pragma once

#include "checkpoint/catalog.h"
#include "net/cluster_file.h"

// The removal of checkpoints, and the pins that prevent it. The functions block, and throw Error.
namespace chainps {

/// The only function that has servers remove a checkpoint. Each of `targets` is a directory and the id that it should
/// have, or 0 for any. It keeps a directory that has a pin on any reachable server, or another checkpoint. Returns an
/// outcome for each.
std::vector<RemovalOutcome> remove_checkpoints(const ClusterFile& cluster,
                                               const std::vector<CheckpointParent>& targets);

/// Removes a checkpoint that the catalog never lists as saved. Logs a failure, which only leaves files behind.
void remove_temporary_checkpoint(const ClusterFile& cluster, const std::string& location);

/// Pins or unpins the checkpoint at `location`, in the catalog and beside its files and those of its ancestors.
void set_checkpoint_pin(const ClusterFile& cluster, const std::string& location, bool is_pinned, Duration timeout);

}  // namespace chainps
