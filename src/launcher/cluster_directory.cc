#include "launcher/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/units.h"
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

/// Returns the data directories of the servers from `chainps server`.
std::vector<fs::path> list_external_directories(const fs::path& data_directory, const ClusterRecord& record) {
  std::error_code error;
  std::vector<fs::path> paths(fs::directory_iterator(data_directory / kServersDirectoryName, error), {});
  std::erase_if(paths, [&](const fs::path& path) {
    return find_element(record.nodes, path.filename().native(), &LocalNode::name) != nullptr ||
           !exists(path / kServerLockFileName, error);
  });
  return paths;
}

bool is_used_by_server(const fs::path& directory) {
  const FileDescriptor lock(open((directory / kServerLockFileName).c_str(), O_RDONLY | O_CLOEXEC));
  return !lock || flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
}

bool has_external_server_state(const fs::path& data_directory, const ClusterRecord& record) {
  return std::ranges::any_of(list_external_directories(data_directory, record), [](const fs::path& path) {
    return is_used_by_server(path) || list_server_directory(path).has_cluster_files();
  });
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

/// Like remove_all(), but leaves mount points, their lost+found and their parent directories.
void remove_node_files(const fs::path& path) {
  if (path.filename() == kLostAndFoundName) return;
  if (is_directory(symlink_status(path))) {
    for (const fs::path& child : std::vector<fs::path>(fs::directory_iterator(path), {})) remove_node_files(child);
    if (rmdir(path.c_str()) == 0 || errno == ENOTEMPTY || errno == EBUSY) return;
  }
  remove(path);
}

bool has_node_files(const fs::path& path) {
  return path.filename() != kLostAndFoundName &&
         (!is_directory(symlink_status(path)) || std::ranges::any_of(fs::directory_iterator(path), has_node_files));
}

}  // namespace

void check_directory_unused(const fs::path& data_directory, const std::optional<ClusterRecord>& record) {
  if (record && record->phase != ClusterPhase::kStopped) return;
  // A stopped cluster leaves its cluster file. The credentials that belong to that file are replaced with it.
  const auto is_replaceable = [&](std::string_view name) {
    if (!has_node_files(data_directory / name)) return true;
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

void check_no_external_server_runs(const fs::path& data_directory, const ClusterRecord& record) {
  for (const fs::path& path : list_external_directories(data_directory, record)) {
    // The recovery may need a server that has files.
    if (!is_used_by_server(path) || list_server_directory(path).has_cluster_files()) continue;
    throw_error(StatusCode::kConflict,
                "the server with data directory {:?} cannot join during a recovery; stop it, repeat 'up', and start it "
                "once the cluster serves",
                canonical(path).native());
  }
}

void link_external_server_directory(const fs::path& cluster_file, const fs::path& server_directory) try {
  if (server_directory.empty()) return;
  const fs::path data_directory = weakly_canonical(absolute(cluster_file)).parent_path();
  const fs::path parent = data_directory / kServersDirectoryName;
  const fs::path target = absolute(server_directory);
  std::error_code error;
  if (!exists(parent) || equivalent(target.parent_path(), parent, error) || !ClusterRecord::read(data_directory))
    return;
  const fs::path link = parent / fmt::format("external-{:016x}", hash_value(target));
  if (!is_symlink(link)) create_directory_symlink(target, link);
  if (fsync(open_file(parent, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", parent.native());
} catch (const std::exception& error) {
  write_warning("cannot record data directory {:?} in the local cluster: {}", server_directory.native(), error.what());
}

bool has_unsaved_model(const fs::path& data_directory, const ClusterRecord& record) {
  return record.phase >= ClusterPhase::kOpening && !record.options.is_temporary &&
         LocalModel(data_directory).get_state() != ModelState::kSaved;
}

bool is_resumable(const fs::path& data_directory, const ClusterRecord& record) {
  return has_unsaved_model(data_directory, record) &&
         (record.options.durability == Durability::kDisk ||
          count_server_directories(data_directory, record, &DataDirectoryOptions::has_cluster_files) > 0 ||
          has_external_server_state(data_directory, record));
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
