#include "os/locked_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "base/units.h"

namespace chainps {
namespace {

constexpr const char* kLockFileName = "lock";

bool is_same_inode(const struct stat& status, const FileDescriptor& file) {
  struct stat file_status{};
  return fstat(file.get(), &file_status) == 0 && status.st_dev == file_status.st_dev &&
         status.st_ino == file_status.st_ino;
}

/// Returns nullopt if `directory`, which is at `path`, has no file `name`.
std::optional<struct stat> find_status(const FileDescriptor& directory, const std::filesystem::path& path,
                                       const std::string& name) {
  struct stat status{};
  if (fstatat(directory.get(), name.c_str(), &status, 0) == 0) return status;
  // NFS reports a directory that another host has deleted as stale.
  if (errno != ENOENT && errno != ESTALE) throw_errno("cannot read the status of {}/{}", path.native(), name);
  return std::nullopt;
}

dev_t get_device(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) throw_errno("cannot read the status of {}", path.native());
  return status.st_dev;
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

// Any ancestor may be new, and the thread or process that created it may not have synced it yet. Those of
// another file system are older than the mount, and may not support fsync(), like those of autofs.
void sync_directory_and_ancestors(const std::filesystem::path& path) {
  const dev_t device = get_device(path);
  for (auto next = absolute(path); access(next.c_str(), R_OK | W_OK) == 0; next = next.parent_path()) {
    if (get_device(next) != device) break;
    if (fsync(open_file(next, O_RDONLY).get()) != 0) throw_errno("cannot sync directory {}", next.native());
    if (!next.has_relative_path()) break;
  }
}

LockedDirectory::LockedDirectory(std::filesystem::path path) : path_(std::move(path)) {
  create_writable_directory(path_);
  directory_ = chainps::open_file(path_, O_RDONLY | O_DIRECTORY);
  // NFS passes the lock of a regular file to other hosts, but not that of a directory.
  lock_ = open_file(kLockFileName, O_RDWR | O_CREAT);
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
    throw_errno("cannot lock data directory '{}', which no other server may use", path_.native());
  sync_directory_and_ancestors(path_);
}

bool LockedDirectory::is_at_path(const std::filesystem::path& path) const {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && is_same_inode(status, directory_);
}

std::vector<std::string> LockedDirectory::list_files() const {
  dirent** entries = nullptr;
  const int entry_count = scandirat(directory_.get(), ".", &entries, nullptr, nullptr);
  if (entry_count < 0) throw_errno("cannot list {}", path_.native());
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, entry_count)) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  std::ranges::sort(names);
  return names;
}

bool LockedDirectory::has_file(const std::string& name) const {
  return find_status(directory_, path_, name).has_value();
}

uint64_t LockedDirectory::get_free_bytes() const {
  struct statvfs status{};
  const bool has_size = fstatvfs(directory_.get(), &status) == 0 && status.f_blocks > 0;
  return has_size ? status.f_bavail * status.f_frsize : UINT64_MAX;
}

FileDescriptor LockedDirectory::open_file(const std::string& name, int flags) const {
  FileDescriptor file(openat(directory_.get(), name.c_str(), flags | O_CLOEXEC, kPrivateFileMode));
  if (!file) throw_errno("cannot open {}/{}", path_.native(), name);
  return file;
}

Buffer LockedDirectory::read_file(const std::string& name) const {
  const FileDescriptor file = open_file(name, O_RDONLY);
  struct stat status{};
  if (fstat(file.get(), &status) != 0) throw_errno("cannot read {}/{}", path_.native(), name);
  return read_file_range(file, path_ / name, 0, status.st_size);
}

FileDescriptor LockedDirectory::create_file(const std::string& name) {
  check_required_files();
  FileDescriptor file = open_file(name, O_WRONLY | O_CREAT | O_EXCL);
  record_written_file(name);
  return file;
}

void LockedDirectory::replace_file(const std::string& name, std::span<const std::byte> content) {
  replace_file_with(name, [&](const FileDescriptor& file) { write_file_range(file, path_ / name, 0, content); });
}

void LockedDirectory::copy_file(const LockedDirectory& source, const std::string& name) {
  const FileDescriptor source_file = source.open_file(name, O_RDONLY);
  replace_file_with(name, [&](const FileDescriptor& file) {
    for (uint64_t offset = 0;; offset += kMiB) {
      const Buffer bytes = read_file_range(source_file, source.path_ / name, offset, kMiB);
      write_file_range(file, path_ / name, offset, bytes.get_bytes());
      if (bytes.size() < kMiB) return;
    }
  });
}

void LockedDirectory::replace_file_with(const std::string& name,
                                        const std::function<void(const FileDescriptor&)>& write_content) {
  check_required_files();
  // The lock excludes other processes, and no two threads write the same name at once.
  const std::string temporary_name = name + std::string(kTemporaryFileExtension);
  const FileDescriptor file = open_file(temporary_name, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW);
  try {
    write_content(file);
    if (fsync(file.get()) != 0 ||
        renameat(directory_.get(), temporary_name.c_str(), directory_.get(), name.c_str()) != 0)
      throw_errno("cannot write {}/{}", path_.native(), name);
  } catch (const Error&) {
    remove_file(temporary_name);
    throw;
  }
  record_written_file(name);
  sync_names();
  check_link(name, file);
}

void LockedDirectory::record_written_file(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  written_names_.insert(name);
}

void LockedDirectory::remove_file(const std::string& name) {
  {
    const std::scoped_lock lock(mutex_);
    written_names_.erase(name);
  }
  unlinkat(directory_.get(), name.c_str(), 0);
}

void LockedDirectory::sync_names() const {
  if (fsync(directory_.get()) != 0) throw_errno("cannot sync directory {}", path_.native());
}

// The link count would not do: it stays 1 if the file is moved elsewhere, or if NFS renames it instead of deleting it.
bool LockedDirectory::is_linked(const std::string& name, const FileDescriptor& file) const {
  const auto status = find_status(directory_, path_, name);
  return status && is_same_inode(*status, file);
}

bool LockedDirectory::has_required_files() const {
  return is_locked_ && is_linked(kLockFileName, lock_) &&
         std::ranges::all_of(required_names_, std::bind_front(&LockedDirectory::has_file, this));
}

bool LockedDirectory::has_all_files() const {
  const std::scoped_lock lock(mutex_);
  return has_required_files() && std::ranges::all_of(written_names_, std::bind_front(&LockedDirectory::has_file, this));
}

void LockedDirectory::check_required_files() const {
  if (has_required_files()) return;
  throw_error(StatusCode::kDataLoss,
              "the files in data directory {:?} have been deleted, so the server acknowledges nothing that needs a "
              "disk; stop it, which saves its replicas to that path, and start it again",
              path_.native());
}

void LockedDirectory::check_link(const std::string& name, const FileDescriptor& file) const {
  check_required_files();
  if (!is_linked(name, file)) throw_error(StatusCode::kDataLoss, "{}/{} has been deleted", path_.native(), name);
}

void LockedDirectory::unlock() {
  is_locked_ = false;
  flock(lock_.get(), LOCK_UN);
}

}  // namespace chainps
