#include "launcher/recovery_backup.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "etcd/configuration.h"
#include "etcd/directory.h"
#include "launcher/cluster_directory.h"
#include "launcher/node_processes.h"
#include "os/polling.h"
#include "os/random_id.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

/// The name of the top-level directory while the backup is being created or removed.
constexpr const char* kPartialDirectoryName = "chainps-recovery.partial";
/// A recovery's id starts with this. It is the name of an empty file in the top-level directory, and of the backup in
/// an external server's directory, which may have been out of reach when an earlier backup was removed.
constexpr const char* kRecoveryIdPrefix = "chainps-recovery-";
constexpr Duration kExternalReleaseTimeout = 30s;

enum class FileTransfer : uint8_t { kCopy, kLink };

void sync_path(const fs::path& path) {
  if (fsync(open_file(path, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", path.native());
}

/// etcd preallocates 128 MB per member, which stay holes in the copy.
void copy_sparse_file(const fs::path& source, const fs::path& target) {
  constexpr size_t kBlockBytes = 256 * kKiB;
  const FileDescriptor input = open_file(source, O_RDONLY);
  const FileDescriptor output = open_file(target, O_WRONLY | O_CREAT | O_EXCL, kPrivateFileMode);
  const uint64_t byte_count = file_size(source);
  for (uint64_t offset = 0; offset < byte_count; offset += kBlockBytes) {
    const Buffer block = read_file_range(input, source, offset, kBlockBytes);
    const std::span bytes(block.data(), block.size());
    if (std::ranges::any_of(bytes, [](std::byte byte) { return byte != std::byte{}; }))
      write_file_range(output, target, offset, bytes);
  }
  if (ftruncate(output.get(), static_cast<off_t>(byte_count)) != 0 || fsync(output.get()) != 0)
    throw_errno("cannot write {}", target.native());
}

bool is_excluded_from_backup(const fs::path& path) {
  return path.filename() == kRecoveryBackupDirectoryName || path.filename() == kLostAndFoundName;
}

bool is_excluded_from_external_backup(const fs::path& path) { return !is_server_state_file(path); }

/// Durably gives `target` the files of `source`, and removes its others unless they were written before `start_time`.
/// Excluded entries are ignored in both.
void mirror_directory(const fs::path& source, const fs::path& target, FileTransfer transfer,
                      fs::file_time_type start_time = fs::file_time_type::min(),
                      bool (*is_excluded)(const fs::path&) = is_excluded_from_backup) {
  create_directory(target, source);
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(target), {})) {
    if (is_excluded(path)) continue;
    const fs::path original = source / path.filename();
    std::error_code error;
    if (!exists(original) && last_write_time(path, error) < start_time) continue;
    const bool is_kept = is_directory(path) ? is_directory(original) : equivalent(original, path, error);
    if (!is_kept) remove_all(path);
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    const fs::path path = target / entry.path().filename();
    if (is_excluded(path)) continue;
    if (entry.is_directory()) {
      mirror_directory(entry, path, transfer);
    } else if (entry.is_regular_file() && !exists(path)) {
      std::error_code error;  // Some file systems have no hard links.
      if (transfer == FileTransfer::kLink) create_hard_link(entry, path, error);
      if (transfer == FileTransfer::kCopy || error) copy_sparse_file(entry, path);
    }
  }
  sync_path(target);
  sync_path(target.parent_path());
}

std::vector<fs::path> list_node_directories(const fs::path& data_directory, const ClusterRecord& record,
                                            NodeRole role) {
  const fs::path parent = data_directory / (role == NodeRole::kServer ? kServersDirectoryName : kEtcdDirectoryName);
  std::vector<fs::path> directories;
  for (const LocalNode& node : record.nodes) {
    if (node.role == role) directories.push_back(parent / node.name);
  }
  return directories;
}

/// Returns an empty string if the top-level directory `backup` has no id or does not exist.
std::string read_recovery_id(const fs::path& backup) {
  if (!exists(backup)) return "";
  for (const fs::directory_entry& entry : fs::directory_iterator(backup)) {
    if (entry.path().filename().native().starts_with(kRecoveryIdPrefix)) return entry.path().filename();
  }
  return "";
}

/// Returns the parts of the top-level directory `backup` that are in the directories of external servers.
std::vector<fs::path> list_external_backups(const fs::path& backup, const ClusterRecord& record) {
  std::vector<fs::path> paths;
  const std::string recovery_id = read_recovery_id(backup);
  if (recovery_id.empty()) return paths;
  for (const fs::path& directory : list_external_directories(backup.parent_path(), record)) {
    if (exists(directory / recovery_id)) paths.push_back(directory / recovery_id);
  }
  return paths;
}

/// The servers release their directories when they see that no node runs, and then wait for one.
void roll_back_external_servers(const fs::path& data_directory, const ClusterRecord& record) {
  const FileDescriptor lock = lock_external_server_starts(data_directory);
  for (const fs::path& backup : list_external_backups(data_directory / kRecoveryBackupDirectoryName, record)) {
    check_original_path(data_directory, record);  // The links of a copy lead to the servers of the original.
    const fs::path directory = backup.parent_path();
    if (!poll_until([&] { return !is_used_by_server(directory); }, kExternalReleaseTimeout, 10ms)) {
      throw_error(StatusCode::kConflict,
                  "the server with data directory {:?} is still in an interrupted recovery; kill it, which loses "
                  "nothing, and repeat the command",
                  canonical(directory).native());
    }
    mirror_directory(backup, directory, FileTransfer::kLink, last_write_time(backup), is_excluded_from_external_backup);
  }
}

}  // namespace

std::string add_to_recovery_backup(const fs::path& data_directory, const fs::path& server_directory) {
  std::string recovery_id = read_recovery_id(data_directory / kRecoveryBackupDirectoryName);
  if (recovery_id.empty() || exists(server_directory / recovery_id)) return recovery_id;
  if (is_used_by_server(server_directory))
    throw_error(StatusCode::kConflict, "another server uses data directory {:?}", server_directory.native());
  const fs::path partial_directory = server_directory / fmt::format("{}partial", kRecoveryIdPrefix);
  remove_all(partial_directory);
  mirror_directory(server_directory, partial_directory, FileTransfer::kLink, fs::file_time_type::min(),
                   is_excluded_from_external_backup);
  rename(partial_directory, server_directory / recovery_id);
  sync_path(server_directory);
  return recovery_id;
}

bool is_recovery_pending(const fs::path& data_directory, const std::string& recovery_id) {
  std::error_code error;
  return exists(data_directory / kRecoveryBackupDirectoryName / recovery_id, error);
}

bool has_recovery_backup(const fs::path& data_directory, const ClusterRecord& record) {
  // A copy of the data directory that was updated in place may still have the backup of an earlier recovery.
  return record.is_recovering && exists(data_directory / kRecoveryBackupDirectoryName);
}

void create_recovery_backup(const fs::path& data_directory, const ClusterRecord& record) {
  CHAINPS_CHECK(record.is_recovering && !has_recovery_backup(data_directory, record));
  // Servers never modify an inherited file. Each directory holds its own links, because it may be on another disk.
  for (const fs::path& directory : list_node_directories(data_directory, record, NodeRole::kServer)) {
    create_directories(directory);
    mirror_directory(directory, directory / kRecoveryBackupDirectoryName, FileTransfer::kLink);
  }
  const fs::path partial_directory = data_directory / kPartialDirectoryName;
  create_directory(partial_directory);
  for (const fs::path& directory : list_node_directories(data_directory, record, NodeRole::kEtcd)) {
    create_directories(directory);
    mirror_directory(directory, partial_directory / directory.filename(), FileTransfer::kCopy);
    // Otherwise the managers would suspect lost records after a rollback, and wait for a server whose directory is
    // gone.
    if (!EtcdDirectory(directory).read_state().is_copy)
      EtcdDirectory(partial_directory / directory.filename()).remove_original_mark();
  }
  std::ignore = open_file(partial_directory / fmt::format("{}{:016x}", kRecoveryIdPrefix, generate_random_id()),
                          O_WRONLY | O_CREAT);
  sync_path(partial_directory);
  rename(partial_directory, data_directory / kRecoveryBackupDirectoryName);
  sync_path(data_directory);
}

void roll_back_recovery(const fs::path& data_directory, const ClusterRecord& record) {
  if (!has_recovery_backup(data_directory, record)) return remove_recovery_backup(data_directory, record);
  check_nodes_visible(data_directory, record);
  kill_all_nodes(data_directory, record);
  roll_back_external_servers(data_directory, record);
  for (const fs::path& directory : list_node_directories(data_directory, record, NodeRole::kServer)) {
    // An operator may have replaced the directory, added the server, or moved missing files back during the recovery.
    if (const fs::path backup = directory / kRecoveryBackupDirectoryName; exists(backup))
      mirror_directory(backup, directory, FileTransfer::kLink, last_write_time(backup));
  }
  for (const fs::path& directory : list_node_directories(data_directory, record, NodeRole::kEtcd)) {
    const fs::path backup = data_directory / kRecoveryBackupDirectoryName / directory.filename();
    mirror_directory(backup, directory, FileTransfer::kLink);
  }
  remove_recovery_backup(data_directory, record);
}

void remove_recovery_backup(const fs::path& data_directory, const ClusterRecord& record) {
  const fs::path partial_directory = data_directory / kPartialDirectoryName;
  const auto remove_partial_directory = [&] {
    for (const fs::path& backup : list_external_backups(partial_directory, record)) {
      if (!record.nodes.empty() && is_at_original_path(data_directory, record)) remove_all(backup);
    }
    remove_all(partial_directory);
  };
  remove_partial_directory();
  if (exists(data_directory / kRecoveryBackupDirectoryName)) {
    const FileDescriptor lock = lock_external_server_starts(data_directory);
    rename(data_directory / kRecoveryBackupDirectoryName, partial_directory);
    sync_path(data_directory);
    remove_partial_directory();
  }
  for (const fs::path& directory : list_node_directories(data_directory, record, NodeRole::kServer))
    remove_all(directory / kRecoveryBackupDirectoryName);
}

}  // namespace chainps
