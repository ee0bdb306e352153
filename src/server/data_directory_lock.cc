#include "server/data_directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "os/random_id.h"

namespace chainps {
namespace {

DiskId read_disk_id(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (id == 0) throw_error(StatusCode::kDataLoss, "'{}' does not hold a hexadecimal disk id", path.string());
  return DiskId{id};
}

DiskId read_or_create_disk_id(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    write_file_atomically(path, fmt::format("{:016x}\n", generate_random_id()));
  }
  return read_disk_id(path);
}

/// A server that is asked to stop must not be the first to learn that it cannot write.
void create_writable_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error && access(path.c_str(), W_OK | X_OK) != 0) error.assign(errno, std::generic_category());
  if (!error) return;
  throw_error(StatusCode::kIoError,
              "cannot write to data directory {:?}, which keeps the replicas while the server is stopped: {}. Choose "
              "another with --data-dir",
              path.native(), error.message());
}

}  // namespace

DataDirectoryLock::DataDirectoryLock(const std::filesystem::path& path, Durability durability, ServerId server)
    : server_(server), options_{.path = path} {
  create_writable_directory(path);
  std::error_code canonical_error;
  initial_canonical_path_ = canonical(path, canonical_error);
  // NFS passes the lock of a regular file to other hosts, but not that of a directory.
  lock_ = open_file(path / "lock", O_RDWR | O_CREAT, kPrivateFileMode);
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw_errno("cannot lock data directory '{}', which no other server may use", path.string());
  }
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().extension() == kTemporaryFileExtension) {
      std::filesystem::remove(entry);
    } else {
      options_.file_names.push_back(entry.path().filename());
    }
  }
  std::ranges::sort(options_.file_names);
  options_.read_stop_markers(read_file_bytes);
  if (durability == Durability::kDisk) {
    disk_id_ = read_or_create_disk_id(path / "disk-id");
  } else {
    write_file_atomically(path / DataFileName::make_start_marker(server).format_text(), "", kPrivateFileMode);
    if (!options_.has_cluster_files()) return;
  }
  configuration_ = load_configuration(options_, read_file_bytes);
}

bool DataDirectoryLock::is_own_directory(const std::filesystem::path& directory) const {
  std::error_code error;
  if (disk_id_ == DiskId{}) return exists(directory / DataFileName::make_start_marker(server_).format_text(), error);
  return exists(directory / "disk-id", error) && read_disk_id(directory / "disk-id") == disk_id_;
}

bool DataDirectoryLock::has_replacement_directory() const {
  const std::filesystem::path path = options_.path;
  std::error_code error;
  if (disk_id_ != DiskId{} || exists(path / "lock", error) || error) return false;
  if (is_directory(path, error)) return true;
  const std::filesystem::path target = weakly_canonical(absolute(path, error), error);
  return !target.empty() && !initial_canonical_path_.empty() && target != initial_canonical_path_;
}

std::string DataDirectoryLock::resolve_path(const std::string& path) const {
  const std::filesystem::path original_directory = options_.path;
  const std::filesystem::path lock_link = fmt::format("/proc/self/fd/{}", lock_.get());
  std::error_code error;
  if (!path.starts_with(options_.path) || equivalent(original_directory / "lock", lock_link, error)) return path;
  const std::filesystem::path directory = read_symlink(lock_link, error).parent_path();
  if (error || !is_own_directory(directory) || is_own_directory(original_directory) || has_replacement_directory())
    return path;
  return directory.native() + path.substr(options_.path.size());
}

Status DataDirectoryLock::check_files() const {
  // A renamed directory still has the lock file, and a copy at the same path has the disk id.
  struct stat lock_status{};
  if (disk_id_ == DiskId{} || fstat(lock_.get(), &lock_status) != 0 || lock_status.st_nlink > 0) return {};
  std::error_code error;
  if (std::filesystem::exists(options_.path + "/disk-id", error) || error) return {};
  return make_status(StatusCode::kDataLoss, "the files in data directory {:?} have been deleted", options_.path);
}

}  // namespace chainps
