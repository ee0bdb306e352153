#include "launcher/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/text.h"
#include "base/units.h"
#include "checkpoint/manifest.h"
#include "disk/configuration_file.h"
#include "disk/data_directory.h"
#include "etcd/configuration.h"
#include "launcher/local_model.h"
#include "launcher/node_planner.h"

namespace chainps {

namespace fs = std::filesystem;

namespace {

constexpr const char* kReservedSpaceFileName = "space.reserved";
constexpr const char* kServerLockFileName = "lock";  // Of DataDirectoryLock.
constexpr const char* kExternalLinkPrefix = "external-";
constexpr off_t kReservedSpaceBytes = 8 * kMiB;

DataDirectoryOptions list_server_directory(const fs::path& path) {
  DataDirectoryOptions directory{.path = path};
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(path, error)) directory.file_names.push_back(entry.path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    throw_error(StatusCode::kIoError, "cannot list {:?}: {}", path.native(), error.message());
  std::ranges::sort(directory.file_names);
  return directory;
}

size_t count_server_directories(const fs::path& data_directory, const ClusterRecord& record,
                                const std::function<bool(const DataDirectoryOptions&)>& is_counted) {
  return std::ranges::count_if(record.nodes, [&](const LocalNode& node) {
    return is_counted(list_server_directory(data_directory / kServersDirectoryName / node.name));
  });
}

bool is_external_link(const fs::path& path) {
  return is_symlink(path) && path.filename().native().starts_with(kExternalLinkPrefix);
}

bool has_external_server_state(const fs::path& data_directory, const ClusterRecord& record) {
  return std::ranges::any_of(list_external_directories(data_directory, record), [](const fs::path& path) {
    return is_used_by_server(path) || list_server_directory(path).has_cluster_files();
  });
}

bool has_external_server(const fs::path& data_directory, const ClusterRecord& record) {
  if (count_server_directories(data_directory, record, &DataDirectoryOptions::has_cluster_files) == 0)
    return has_external_server_state(data_directory, record);
  const auto is_external = [&](const ServerRecord& server) {
    return server.state != ServerState::kRemoved &&
           find_element(record.nodes, server.info.name, &LocalNode::name) == nullptr;
  };
  return count_server_directories(data_directory, record, [&](const DataDirectoryOptions& directory) {
           return std::ranges::any_of(load_configuration(directory, read_file_bytes).map.servers, is_external);
         }) > 0;
}

/// The stop markers of a cluster that a restore has replaced stay in the directory, whose map is then a newer
/// cluster's.
bool has_current_stop_marker(const DataDirectoryOptions& directory) {
  if (!directory.has_saved_cluster()) return false;
  const ClusterId cluster = load_configuration(directory, read_file_bytes).map.cluster_id;
  return cluster == ClusterId{} || std::ranges::any_of(directory.file_names, [&](const std::string& text) {
           const auto name = DataFileName::parse_text(text);
           return name && name->kind == DataFileKind::kStopMarker && name->cluster == cluster;
         });
}

/// The user may keep checkpoints, even the final one, on a disk that is mounted at servers/.
bool is_retained_entry(const fs::path& path) {
  const std::string name = path.filename();
  return name == kLostAndFoundName || name == kManifestName || parse_range_file_name(name);
}

/// Like remove_all(), but leaves mount points, their lost+found, checkpoints, and the parent directories of those.
void remove_node_files(const fs::path& path) {
  if (is_retained_entry(path)) return;
  if (is_directory(symlink_status(path))) {
    for (const fs::path& child : std::vector<fs::path>(fs::directory_iterator(path), {})) remove_node_files(child);
    if (rmdir(path.c_str()) == 0 || errno == ENOTEMPTY || errno == EBUSY) return;
  }
  remove(path);
}

bool has_node_files(const fs::path& path) {
  return !is_retained_entry(path) &&
         (!is_directory(symlink_status(path)) || std::ranges::any_of(fs::directory_iterator(path), has_node_files));
}

/// Whether `path` has only the files of an external server that has outlived the stop of its cluster.
bool is_abandoned_directory(const fs::path& path, const ClusterRecord& record) {
  const auto is_server_file = [](const fs::path& file) {
    return is_server_state_file(file) || file.filename() == kServerLockFileName || file.filename() == "disk-id" ||
           file.extension() == kTemporaryFileExtension || !has_node_files(file);
  };
  return record.abandoned_directories.contains(path.filename()) && is_directory(path) &&
         std::ranges::all_of(fs::directory_iterator(path), is_server_file);
}

}  // namespace

bool has_save_without_cluster_file(const fs::path& directory) try {
  std::error_code error;
  return !exists(directory / kClusterFileName, error) &&
         std::ranges::any_of(fs::directory_iterator(directory / kServersDirectoryName, error),
                             [&](const fs::path& path) {
                               return path.filename() != kLostAndFoundName && is_directory(path, error) &&
                                      list_server_directory(path).has_saved_cluster();
                             });
} catch (const Error&) {
  return false;  // It belongs to another user.
}

void check_directory_unused(const fs::path& data_directory, const std::optional<ClusterRecord>& record) {
  if (record && record->phase != ClusterPhase::kStopped) return;
  if (!record && has_save_without_cluster_file(data_directory)) {
    throw_error(StatusCode::kConflict,
                "servers have saved a model in data directory {0}. If it was moved while they ran, recover the model "
                "with: cp -an MOVED_DIRECTORY/. {0}; chainps down --data-dir {0} && chainps up --data-dir {0}\n"
                "Otherwise choose another --data-dir",
                quote_shell_word(data_directory));
  }
  // A stopped cluster leaves its cluster file. The credentials that belong to that file are replaced with it.
  const auto is_replaceable = [&](std::string_view name) {
    if (!has_node_files(data_directory / name)) return true;
    if (name == kServersDirectoryName && is_directory(symlink_status(data_directory / name))) {
      return std::ranges::all_of(fs::directory_iterator(data_directory / name), [&](const fs::path& path) {
        return !has_node_files(path) || is_abandoned_directory(path, *record);
      });
    }
    if (name != kEtcdDirectoryName) return name == kClusterFileName;
    return std::ranges::none_of(fs::directory_iterator(data_directory / name),
                                [](const fs::directory_entry& entry) { return entry.is_directory(); });
  };
  for (const std::string_view name : {kClusterFileName, kEtcdDirectoryName, kServersDirectoryName}) {
    if (fs::exists(data_directory / name) && !(record && is_replaceable(name))) {
      throw_error(StatusCode::kConflict,
                  "data directory '{}' contains '{}', which no local cluster created; move it away",
                  data_directory.string(), name);
    }
  }
}

size_t count_stop_markers(const fs::path& data_directory, const ClusterRecord& record) {
  return count_server_directories(data_directory, record, has_current_stop_marker);
}

std::vector<fs::path> list_external_directories(const fs::path& data_directory, const ClusterRecord& record) {
  std::error_code error;
  std::vector<fs::path> paths(fs::directory_iterator(data_directory / kServersDirectoryName, error), {});
  std::erase_if(paths, [&](const fs::path& path) {
    return find_element(record.nodes, path.filename().native(), &LocalNode::name) != nullptr ||
           !exists(path / kServerLockFileName, error);
  });
  return paths;
}

FileDescriptor lock_external_server_starts(const fs::path& data_directory) {
  const fs::path path = data_directory / kServersDirectoryName;
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (lock ? TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0 : errno != ENOENT)
    throw_errno("cannot lock {}", path.native());
  return lock;
}

bool is_used_by_server(const fs::path& directory) {
  const fs::path path = directory / kServerLockFileName;
  const FileDescriptor lock(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return lock ? flock(lock.get(), LOCK_SH | LOCK_NB) != 0 : errno != ENOENT;
}

bool is_server_state_file(const fs::path& path) {
  const std::string name = path.filename();
  constexpr std::string_view kPrefix = "configuration-";
  const bool is_configuration =
      name.starts_with(kPrefix) && name.find_first_not_of("0123456789abcdef.", kPrefix.size()) == std::string::npos;
  return is_configuration || name == "cluster.started" || DataFileName::parse_text(name);
}

void check_path_encoding(const fs::path& path, std::string_view option) try {
  std::ignore = nlohmann::json(path.native()).dump();
} catch (const nlohmann::json::type_error&) {
  throw_error(StatusCode::kInvalidArgument, "{} must be UTF-8 in a local cluster, got {:?}", option, path.native());
}

std::set<ServerId> list_linked_servers(const fs::path& data_directory, const ClusterRecord& record) {
  std::set<ServerId> servers;
  for (const fs::path& path : list_external_directories(data_directory, record)) {
    if (!is_external_link(path)) continue;
    const DataDirectoryOptions directory = list_server_directory(path);
    for (const std::string& text : directory.file_names) {
      if (const auto name = DataFileName::parse_text(text)) servers.insert(name->server);
    }
  }
  return servers;
}

bool has_unlinked_server(const fs::path& data_directory, const ClusterRecord& record, const ClusterMap& map,
                         const std::set<ServerId>& previously_linked_servers) {
  std::set<std::string> names;
  for (const ServerRecord& server : map.servers) {
    // An unlinked server may restart during a recovery. An ended linked one may have had its directory deleted.
    const bool may_be_unlinked = record.has_unlinked_server && !previously_linked_servers.contains(server.info.id)
                                     ? server.state != ServerState::kRemoved
                                     : !has_crashed(server.state);
    if (may_be_unlinked) names.insert(server.info.name);
  }
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.list_referenced_servers()) {
      if (!map.is_removed(server)) names.insert(map.find_server(server)->info.name);
    }
  }
  for (const LocalNode& node : record.nodes) names.erase(node.name);
  for (const ServerId id : list_linked_servers(data_directory, record)) {
    if (const ServerRecord* server = map.find_server(id)) names.erase(server->info.name);
  }
  return !names.empty();
}

bool can_back_up_external_servers(const fs::path& data_directory, const ClusterRecord& record) {
  const FileDescriptor lock = lock_external_server_starts(data_directory);
  if (record.has_unlinked_server) return false;
  if (!has_external_server(data_directory, record)) return true;
  const auto lists_unlinked_server = [&](const DataDirectoryOptions& directory) {
    return has_unlinked_server(data_directory, record, load_configuration(directory, read_file_bytes).map);
  };
  return count_server_directories(data_directory, record, lists_unlinked_server) == 0 &&
         std::ranges::none_of(list_external_directories(data_directory, record), [&](const fs::path& path) {
           return is_used_by_server(path) || lists_unlinked_server(list_server_directory(path));
         });
}

void check_no_external_server_runs(const fs::path& data_directory, const ClusterRecord& record) {
  std::vector<fs::path> paths = list_external_directories(data_directory, record);
  std::ranges::partition(paths, is_external_link);
  for (const fs::path& path : paths) {
    // The recovery may need a server that has files.
    if (!is_used_by_server(path) || list_server_directory(path).has_cluster_files()) continue;
    // The managers may have admitted a linked server, and then wait for it. Its next process joins the backup.
    throw_error(StatusCode::kConflict, "the server with data directory {:?} cannot join during a recovery; {}",
                canonical(path).native(),
                is_external_link(path) ? "restart it, and repeat 'up'"
                                       : "stop it, repeat 'up', and start it once the cluster serves");
  }
}

bool link_external_server_directory(const fs::path& data_directory, const ClusterRecord& record,
                                    const fs::path& server_directory) try {
  const fs::path parent = data_directory / kServersDirectoryName;
  std::error_code error;
  create_directories(server_directory, error);
  if (error) return false;  // The server reports it.
  fs::path target = canonical(server_directory);
  const auto is_owner = [&](const LocalNode& node) { return equivalent(target, parent / node.name, error); };
  if (std::ranges::any_of(record.nodes, is_owner)) return false;
  // Servers of earlier builds left no lock file, which list_external_directories() requires.
  if (!exists(target / kServerLockFileName))
    std::ignore = open_file(target / kServerLockFileName, O_RDONLY | O_CREAT, kPrivateFileMode);
  create_directory(parent);
  // A relative link stays valid in a copy of the data directory.
  if (equivalent(target.parent_path(), parent)) target = target.filename();
  const fs::path link = parent / fmt::format("{}{:016x}", kExternalLinkPrefix, hash_value(target));
  if (!is_symlink(link)) create_directory_symlink(target, link);
  if (fsync(open_file(parent, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", parent.native());
  return true;
} catch (const std::exception& error) {
  write_warning("cannot record data directory {:?} in the local cluster: {}", server_directory.native(), error.what());
  return false;
}

bool has_unsaved_model(const fs::path& data_directory, const ClusterRecord& record) {
  return record.phase >= ClusterPhase::kOpening && !record.options.is_temporary &&
         LocalModel(data_directory).get_state() != ModelState::kSaved;
}

bool is_resumable(const fs::path& data_directory, const ClusterRecord& record) {
  return has_unsaved_model(data_directory, record) &&
         (record.options.durability == Durability::kDisk ||
          count_server_directories(data_directory, record, &DataDirectoryOptions::has_cluster_files) > 0 ||
          record.has_unlinked_server || has_external_server_state(data_directory, record));
}

void reserve_space(const fs::path& data_directory) {
  const FileDescriptor file = open_file(data_directory / kReservedSpaceFileName, O_WRONLY | O_CREAT);
  std::ignore = fallocate(file.get(), 0, 0, kReservedSpaceBytes);  // Best effort: the cluster runs without it.
}

void release_space(const fs::path& data_directory) { fs::remove(data_directory / kReservedSpaceFileName); }

void remove_node_data(const fs::path& data_directory) {
  release_space(data_directory);
  remove_node_files(data_directory / kEtcdDirectoryName);
  remove_node_files(data_directory / kServersDirectoryName);
}

}  // namespace chainps
