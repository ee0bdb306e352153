#pragma once

#include <filesystem>

#include "launcher/cluster_record.h"

// What an earlier local cluster has left in its data directory.
namespace chainps {

/// Refuses a directory in which a new cluster would overwrite a live cluster's files or the user's own.
void check_directory_unused(const std::filesystem::path& data_directory);
/// Whether `node` is a server that was asked to stop, and has saved its replicas.
bool has_stop_marker(const std::filesystem::path& data_directory, const LocalNode& node);
/// Whether the only current copy of the model is in the files of etcd and of the servers.
bool is_resumable(const std::filesystem::path& data_directory, const ClusterRecord& record);
void remove_node_data(const std::filesystem::path& data_directory);

}  // namespace chainps
