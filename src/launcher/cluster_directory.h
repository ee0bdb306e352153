#pragma once

#include <filesystem>

#include "launcher/cluster_record.h"

// What an earlier local cluster has left in its data directory.
namespace chainps {

/// A node's directory has this entry if it is the root of a file system. Only the superuser can read it.
inline constexpr const char* kLostAndFoundName = "lost+found";

/// Refuses a directory without node data of a local cluster, in which a new cluster would overwrite the user's files.
void check_directory_unused(const std::filesystem::path& data_directory, const std::optional<ClusterRecord>& record);
/// Counts the servers that were asked to stop, and have saved their replicas.
size_t count_stop_markers(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Whether the nodes may have acknowledged pushes that must be kept and that no final checkpoint holds. Only a record
/// of the contrary makes it false: a missing or "lost" record of the model does not.
bool has_unsaved_model(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Whether the only current copy of the model is in the files of etcd and of the servers.
bool is_resumable(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Allocates a file whose removal lets etcd work during the final checkpoint, if the disk has become full by then.
void reserve_space(const std::filesystem::path& data_directory);
void release_space(const std::filesystem::path& data_directory);
void remove_node_data(const std::filesystem::path& data_directory);

/// Whether the cluster has a server that is no node of `record`, as one that `chainps server` has added.
bool has_external_server(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Throws kConflict if such a server runs without files. It would join a recovery, and keep its map after a rollback.
void check_no_external_server_runs(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// If `cluster_file` is a local cluster's, links `server_directory` from its servers/, so that `up` and `down` find it.
/// A failure is only logged.
void link_external_server_directory(const std::filesystem::path& cluster_file,
                                    const std::filesystem::path& server_directory);

}  // namespace chainps
