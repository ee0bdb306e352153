#include "etcd/directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <utime.h>

#include <fstream>

#include "os/file.h"

namespace chainps {
namespace {

constexpr const char* kWalDirectoryName = "wal";
constexpr const char* kInodeFileName = "chainps-inode";
constexpr const char* kFailedStartsFileName = "chainps-failed-starts";
constexpr const char* kDeadlockFileName = "chainps-deadlock";
constexpr const char* kNewClusterFileName = "chainps-new-cluster";
constexpr const char* kStopTokenFileName = "chainps-stop-token";

/// The inode file gets this arbitrary modification time, which every file system can store.
constexpr time_t kInodeFileTime = 1'000'000'000;

struct statx read_inode(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) {
    throw_errno("cannot read the inode of '{}'", path.string());
  }
  return status;
}

/// No tool that copies files can preserve both the inode's number and its creation time.
std::string describe_inode(const std::filesystem::path& path) {
  const struct statx status = read_inode(path);
  return fmt::format("{} {}.{:09}\n", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

/// Detects a restore into the existing directories. One that does not preserve modification times changes that of
/// `inode_file`. One that does leaves the last log file with a later change time, whereas a write sets both alike.
bool was_overwritten(const std::filesystem::path& inode_file, const std::filesystem::path& wal_directory) {
  const struct statx log = read_inode(*list_etcd_log_files(wal_directory).rbegin());
  return read_inode(inode_file).stx_mtime.tv_sec != kInodeFileTime || log.stx_ctime.tv_sec != log.stx_mtime.tv_sec ||
         log.stx_ctime.tv_nsec != log.stx_mtime.tv_nsec;
}

}  // namespace

EtcdDirectoryState EtcdDirectory::read_state() const {
  const std::filesystem::path wal_directory = member_path_ / kWalDirectoryName;
  EtcdDirectoryState state{read_etcd_log(wal_directory)};
  if (!state.has_data()) return state;
  const std::filesystem::path inode_file = member_path_ / kInodeFileName;
  state.is_copy = exists(inode_file) && (read_file(inode_file) != describe_inode(wal_directory) ||
                                         was_overwritten(inode_file, wal_directory));
  std::ifstream(member_path_ / kFailedStartsFileName) >> state.failed_start_count;
  state.is_deadlocked = exists(member_path_ / kDeadlockFileName);
  return state;
}

void EtcdDirectory::set_failed_start_count(uint32_t count) const {
  if (count == 0) {
    remove(member_path_ / kFailedStartsFileName);
  } else {
    write_file_atomically(member_path_ / kFailedStartsFileName, std::to_string(count));
  }
}

void EtcdDirectory::mark_as_original() const {
  remove(member_path_ / kDeadlockFileName);
  const std::filesystem::path inode_file = member_path_ / kInodeFileName;
  write_file_atomically(inode_file, describe_inode(member_path_ / kWalDirectoryName));
  const utimbuf times{kInodeFileTime, kInodeFileTime};
  if (utime(inode_file.c_str(), &times) != 0) throw_errno("cannot set the times of '{}'", inode_file.string());
}

void EtcdDirectory::mark_as_deadlocked() const { write_file_atomically(member_path_ / kDeadlockFileName, ""); }

void EtcdDirectory::mark_as_new_cluster() const { write_file_atomically(member_path_ / kNewClusterFileName, ""); }

bool EtcdDirectory::remove_new_cluster_mark() const { return remove(member_path_ / kNewClusterFileName); }

void EtcdDirectory::write_stop_token(const EtcdStopToken& token) const {
  write_file_atomically(member_path_ / kStopTokenFileName,
                        fmt::format("{} {}\n", token.value, fmt::join(token.holder_indexes, " ")), kPrivateFileMode);
}

EtcdStopToken EtcdDirectory::take_stop_token() const {
  EtcdStopToken token;
  std::ifstream file(member_path_ / kStopTokenFileName);
  file >> token.value;
  for (size_t index = 0; file >> index;) token.holder_indexes.push_back(index);
  remove(member_path_ / kStopTokenFileName);
  return token;
}

void EtcdDirectory::remove_data() const {
  remove_all(member_path_ / kWalDirectoryName);  // First, so that an interrupted removal leaves no log to resume from.
  remove_all(member_path_);
}

void EtcdDirectory::copy_data_from(const EtcdDirectory& source) const {
  create_directories(path_);
  copy(source.member_path_, member_path_, std::filesystem::copy_options::recursive);
}

void EtcdDirectory::set_data_aside() const {
  const EtcdDirectory backup(path_ / "replaced");
  backup.remove_data();
  create_directories(backup.path_);
  rename(member_path_, backup.member_path_);
}

void EtcdDirectory::replace_data(const EtcdDirectory& source) const {
  set_data_aside();
  rename(source.member_path_, member_path_);
}

}  // namespace chainps
