#include "server/data_directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "os/random_id.h"

namespace chainps {
namespace {

DiskId read_or_create_disk_id(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    write_file_atomically(path, fmt::format("{:016x}\n", generate_random_id()));
  }
  const std::string text = read_file(path);
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (id == 0) throw_error(StatusCode::kDataLoss, "'{}' does not hold a hexadecimal disk id", path.string());
  return DiskId{id};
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
    : options_{.path = path} {
  create_writable_directory(path);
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

}  // namespace chainps
