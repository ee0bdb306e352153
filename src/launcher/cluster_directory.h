#pragma once

#include <filesystem>
#include <set>

#include "launcher/cluster_record.h"
#include "ring/cluster_map.h"

// What an earlier local cluster has left in its data directory.
namespace chainps {

/// A node's directory has this entry if it is the root of a file system. Only the superuser can read it.
inline constexpr const char* kLostAndFoundName = "lost+found";

/// Refuses a directory without node data of a local cluster, in which a new cluster would overwrite the user's files.
void check_directory_unused(const std::filesystem::path& data_directory, const std::optional<ClusterRecord>& record);
/// Whether `directory` has no cluster file, but servers have saved their replicas below it.
bool has_save_without_cluster_file(const std::filesystem::path& directory);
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

// An *external* server is no node of `record`: `chainps server` has added it.

/// Whether a recovery backup would include every external server: each is linked, and none uses its directory yet.
/// Call it while no node runs.
bool can_back_up_external_servers(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Throws kConflict if one runs without files. It would join a recovery, and keep its map after a rollback.
void check_no_external_server_runs(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Creates `server_directory` and links it from servers/, so that `up` and `down` find it. Returns false if it is that
/// of a node, or after a failure.
bool link_external_server_directory(const std::filesystem::path& data_directory, const ClusterRecord& record,
                                    const std::filesystem::path& server_directory);
/// Throws kInvalidArgument, which names `option`, unless `path` is UTF-8. The cluster's JSON files store paths.
void check_path_encoding(const std::filesystem::path& path, std::string_view option);

/// Returns the processes that have files in a directory that is linked from servers/.
std::set<ServerId> list_linked_servers(const std::filesystem::path& data_directory, const ClusterRecord& record);

/// Whether `map` has an external server without such a link, as one that uses a copy of the cluster file.
/// Ignores those of `previously_linked_servers` that have ended and that no range references.
bool has_unlinked_server(const std::filesystem::path& data_directory, const ClusterRecord& record,
                         const ClusterMap& map, const std::set<ServerId>& previously_linked_servers = {});
/// Returns their data directories. One inside servers/ is also listed under its link.
std::vector<std::filesystem::path> list_external_directories(const std::filesystem::path& data_directory,
                                                             const ClusterRecord& record);
/// An external server holds this lock from its check for a running node until it has locked its directory.
[[nodiscard]] FileDescriptor lock_external_server_starts(const std::filesystem::path& data_directory);
bool is_used_by_server(const std::filesystem::path& directory);
/// Whether a server writes its state to files of that name. Its directory may also hold files of the user.
bool is_server_state_file(const std::filesystem::path& path);

}  // namespace chainps
