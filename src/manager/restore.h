#pragma once

#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/save.h"

// A restore replaces the cluster in etcd by a new one, whose managers open no session until every row is loaded.
// The steps throw Error, and may be repeated after an interruption.
namespace chainps {

/// Forgets the previous cluster and seeds the table catalog. etcd must be running, and the servers must be
/// stopped, unless they already wait for this checkpoint. With `assumes_stopped`, a silent server counts as stopped.
void prepare_restore(const ClusterFile& cluster, const CheckpointDirectory& checkpoint, Duration timeout,
                     bool assumes_stopped);

/// Waits up to a day for the managers and servers to start, and loads them. Returns the id of the new cluster.
ClusterId load_new_cluster(const ClusterFile& cluster, const CheckpointDirectory& checkpoint, Duration timeout);

/// Opens the cluster to workers. Throws kConflict if `loaded_cluster` is given and another restore has replaced it.
void finish_restore(const ClusterFile& cluster, Duration timeout, std::optional<ClusterId> loaded_cluster = {});

}  // namespace chainps
