#pragma once

#include <vector>

#include "base/time.h"
#include "launcher/cluster_record.h"
#include "net/cluster_file.h"

namespace chainps {

inline constexpr Duration kStartTimeout = 120s;

/// Returns when every etcd member votes. Fails like wait_until_serving().
void wait_for_etcd(const ClusterFile& cluster, const std::vector<LocalNode>& nodes);

/// Gives every manager time to report the cluster as healthy, since any may answer the next command. It does not fail,
/// because the cluster already serves workers.
void wait_for_all_managers(const ClusterFile& cluster);

/// Returns when the cluster is healthy and every server among `nodes` has adopted its map. Throws, quoting its log,
/// when a node exits, or after `stall_timeout` in which the servers have neither read files nor gained rows.
void wait_until_serving(const ClusterFile& cluster, const std::vector<LocalNode>& nodes,
                        Duration stall_timeout = kStartTimeout);

/// Waits while a restore loads rows. Returns the directory of its checkpoint if it stays unfinished.
std::optional<std::string> find_interrupted_restore(const ClusterFile& cluster);

}  // namespace chainps
