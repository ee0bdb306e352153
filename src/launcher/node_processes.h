#pragma once

#include <filesystem>
#include <span>

#include "launcher/cluster_record.h"

// Starts and ends the processes of a local cluster.
//
// Invariant: every node holds a shared lock on a file in the data directory, through its standard input. A recorded pid
// means nothing in another PID namespace or in a copy of the directory, and a launcher can die before it records one.
// The lock shows in all these cases whether a node uses the directory.
namespace chainps {

/// Clears the process ids unless they were started for `data_directory`, and since the machine's last restart. Returns
/// the launcher's if any of the cleared nodes runs.
std::optional<ProcessId> clear_foreign_processes(const std::filesystem::path& data_directory, ClusterRecord& record);
/// Throws kConflict if `data_directory` has nodes that this process cannot signal, or that are of an earlier release.
void check_nodes_controllable(const std::filesystem::path& data_directory, const ClusterRecord& record);
[[nodiscard]] bool has_running_node(const ClusterRecord& record, std::optional<NodeRole> role = {});

/// Starts `node`, which is an element of `record`, and writes the record. After an error, the node does not run.
/// `cluster_file` is in the data directory.
void spawn_node(const std::filesystem::path& cluster_file, ClusterRecord& record, LocalNode& node, bool is_detached,
                const std::function<void(int wait_status)>& on_exit = {});
/// Returns when the servers have saved their replicas and exited.
void stop_own_servers(const ClusterRecord& record);
/// Returns when they have exited.
void kill_nodes(std::span<const LocalNode> nodes);
/// Also kills the nodes that were never recorded.
void kill_all_nodes(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Throws kConflict if the recorded cluster runs. Otherwise ends what remains of it: a launcher without nodes, which
/// still holds their ports, the managers and etcd of a killed launcher, or all nodes of one that was killed in its
/// start.
void kill_leftover_processes(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Deletes the data directories of the nodes of `role`. It leaves mount points, and does not follow symbolic links.
void remove_node_data(const std::filesystem::path& data_directory, const ClusterRecord& record, NodeRole role);

}  // namespace chainps
