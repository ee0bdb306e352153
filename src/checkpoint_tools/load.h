#pragma once

#include "checkpoint/loader.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/save.h"
#include "ring/cluster_map.h"

namespace chainps {

/// Writes the rows, and the sessions of named workers, through the chains of a cluster that has never served a worker.
/// It continues through failovers, and may be repeated. Throws Error.
void load_checkpoint(const ClusterFile& cluster, const ClusterMap& map, const CheckpointDirectory& checkpoint,
                     Duration timeout);

}  // namespace chainps
