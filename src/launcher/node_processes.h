#pragma once

#include <span>
#include <vector>

#include "launcher/cluster_record.h"

// Starts and ends the processes of a local cluster.
namespace chainps {

bool is_running_server(const LocalNode& node);
void spawn_node(LocalNode& node, bool is_detached);
/// Returns when the servers among `nodes` have saved their replicas and exited.
void stop_servers(std::vector<LocalNode> nodes);
/// Returns when they have exited.
void kill_nodes(std::span<const LocalNode> nodes);
/// The launcher of a cluster whose nodes have all been killed has nothing left to save, but still holds their ports.
void kill_orphaned_launcher(const ClusterRecord& record);

}  // namespace chainps
