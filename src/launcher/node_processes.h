#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "launcher/cluster_record.h"

// Starts and ends the processes of a local cluster.
//
// Invariant: every node holds a shared lock on a file in the data directory, through its standard input. A recorded pid
// means nothing in another PID namespace or in a copy of the directory, and a launcher can die before it records one.
// The lock shows in all these cases whether a node uses the directory.
namespace chainps {

[[nodiscard]] std::string read_boot_id();
/// Whether the commands of the nodes, which hold absolute paths, name `data_directory`. `record` must have nodes.
bool is_at_original_path(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Throws kConflict unless is_at_original_path().
void check_original_path(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Throws kConflict if the servers have saved the model at the original path, which holds no local cluster. They cannot
/// follow a move to another file system.
void check_no_save_at_original_path(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Clears the process ids unless they were started for `data_directory`, and since the machine's last restart.
void clear_foreign_processes(const std::filesystem::path& data_directory, ClusterRecord& record);
/// Throws kConflict if nodes that this process cannot signal use `data_directory`.
void check_nodes_visible(const std::filesystem::path& data_directory, const ClusterRecord& record);

bool is_running_server(const LocalNode& node);
/// Starts `node`, which is an element of `record`, and writes the record. After an error, the node does not run.
void spawn_node(const std::filesystem::path& data_directory, ClusterRecord& record, LocalNode& node, bool is_detached);
/// Returns when the servers among `nodes` have saved their replicas and exited.
void stop_servers(std::vector<LocalNode> nodes);
/// Returns when they have exited.
void kill_nodes(std::span<const LocalNode> nodes);
/// Also kills the nodes that were never recorded.
void kill_all_nodes(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Throws kConflict if the recorded cluster runs. Otherwise kills what remains of it: a launcher without nodes, which
/// still holds their ports, or the nodes of an interrupted start or of a model that has its final checkpoint.
void kill_leftover_processes(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Whether spawn_node() has started this process.
bool is_current_process_a_node(const std::filesystem::path& data_directory);

}  // namespace chainps
