#include "server/data_directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "os/durable_files.h"
#include "os/random_id.h"

namespace chainps {
namespace {

void write_disk_id(const std::filesystem::path& path, DiskId id) {
  write_file_atomically(path, fmt::format("{:016x}\n", to_underlying(id)));
}

DiskId read_disk_id(const std::filesystem::path& path) {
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

FileDescriptor lock_data_directory(const std::filesystem::path& path) {
  create_writable_directory(path);
  // NFS passes the lock of a regular file to other hosts, but not that of a directory.
  FileDescriptor lock = open_file(path / "lock", O_RDWR | O_CREAT, kPrivateFileMode);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw_errno("cannot lock data directory '{}', which no other server may use", path.string());
  }
  return lock;
}

bool has_file_of_server(const std::filesystem::path& path, ServerId server) {
  std::error_code error;
  return std::ranges::any_of(std::filesystem::directory_iterator(path, error), [&](const auto& entry) {
    const auto name = DataFileName::parse_text(entry.path().filename().native());
    return name && name->server == server;
  });
}

}  // namespace

DataDirectoryLock::DataDirectoryLock(const std::filesystem::path& path, Durability durability, ServerId server)
    : server_(server), lock_(lock_data_directory(path)), directory_(path), options_{.path = path} {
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
    if (!std::filesystem::exists(path / "disk-id")) write_disk_id(path / "disk-id", DiskId{generate_random_id()});
    disk_id_ = read_disk_id(path / "disk-id");
  } else {
    write_file_atomically(get_identity_path(), "", kPrivateFileMode);
    if (!options_.has_cluster_files()) return;
  }
  configuration_ = load_configuration(options_, read_file_bytes);
}

bool DataDirectoryLock::is_held() const {
  if (disk_id_ != DiskId{} && !directory_.is_at_path()) return !directory_.lacks_file("lock", 0);
  const std::string path = options_.path + "/lock";
  struct stat named{};
  struct stat locked{};
  if (stat(path.c_str(), &named) != 0) return !is_file_missing(path, 0);
  return fstat(lock_.get(), &locked) == 0 && named.st_dev == locked.st_dev && named.st_ino == locked.st_ino;
}

void DataDirectoryLock::restore_lock() {
  // With memory durability, the first write of a synced epoch creates a missing directory.
  if (disk_id_ == DiskId{} && has_file_of_server(options_.path, server_)) directory_ = OpenDirectory(options_.path);
  directory_.check_path();
  for (const auto& entry : std::filesystem::directory_iterator(options_.path)) {
    const std::string text = entry.path().filename();
    const auto name = DataFileName::parse_text(text);
    const bool is_foreign = name ? name->server != server_ && !contains_value(options_.file_names, text)
                                 : text == "disk-id" && read_disk_id(entry) != disk_id_;
    if (is_foreign) {
      throw_error(StatusCode::kConflict, "data directory '{}' was replaced, and has the file '{}' of another server",
                  options_.path, text);
    }
  }
  lock_ = lock_data_directory(options_.path);
}

std::filesystem::path DataDirectoryLock::get_identity_path() const {
  return std::filesystem::path(options_.path) /
         (disk_id_ != DiskId{} ? "disk-id" : DataFileName::make_start_marker(server_).format_text());
}

bool DataDirectoryLock::has_identity() const { return !directory_.lacks_file(get_identity_path(), 0); }

void DataDirectoryLock::restore_identity() const {
  if (disk_id_ != DiskId{}) return write_disk_id(get_identity_path(), disk_id_);
  write_file_atomically(get_identity_path(), "", kPrivateFileMode);
}

}  // namespace chainps
