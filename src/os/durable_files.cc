#include "os/durable_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <utility>

namespace chainps {
namespace {

bool is_entry_missing(int directory, const char* path, uint64_t byte_count) {
  struct stat status{};
  if (fstatat(directory, path, &status, 0) != 0) return errno == ENOENT || errno == ENOTDIR;
  return std::cmp_less(status.st_size, byte_count);
}

}  // namespace

bool is_file_missing(const std::string& path, uint64_t byte_count) {
  return is_entry_missing(AT_FDCWD, path.c_str(), byte_count);
}

OpenDirectory::OpenDirectory(std::string path) : path_(std::move(path)), descriptor_(open_file(path_, O_PATH)) {}

bool OpenDirectory::is_at_path() const {
  struct stat named{};
  struct stat opened{};
  if (stat(path_.c_str(), &named) != 0) return errno != ENOENT && errno != ENOTDIR;
  return fstat(descriptor_.get(), &opened) == 0 && named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
}

void OpenDirectory::check_path() const {
  if (is_at_path()) return;
  throw_error(StatusCode::kIoError,
              "data directory {:?} was moved, deleted or replaced; move it back or restart the server", path_);
}

std::string OpenDirectory::resolve_path(const std::filesystem::path& path) const {
  if (is_at_path()) return path;
  struct stat status{};
  if (fstat(descriptor_.get(), &status) != 0 || status.st_nlink == 0) check_path();
  return fmt::format("/proc/self/fd/{}/{}", descriptor_.get(), path.filename().native());
}

bool OpenDirectory::lacks_file(const std::filesystem::path& path, uint64_t byte_count) const {
  return is_entry_missing(descriptor_.get(), path.filename().c_str(), byte_count);
}

std::string DurableFiles::resolve_path(const std::string& path) const {
  return directory_ != nullptr ? directory_->resolve_path(path) : path;
}

void DurableFiles::check_directory() const {
  if (directory_ != nullptr) directory_->check_path();
}

void DurableFiles::add_file(const std::string& path, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  byte_counts_[path] = byte_count;
}

void DurableFiles::forget_file(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  byte_counts_.erase(path);
}

std::set<std::string> DurableFiles::list_missing_files() const {
  std::unique_lock lock(mutex_);
  const std::map<std::string, uint64_t> byte_counts = byte_counts_;
  lock.unlock();
  std::set<std::string> paths;
  for (const auto& [path, byte_count] : byte_counts) {
    if (directory_ != nullptr ? directory_->lacks_file(path, byte_count) : is_file_missing(path, byte_count))
      paths.insert(path);
  }
  lock.lock();
  std::erase_if(paths, [this](const std::string& path) { return !byte_counts_.contains(path); });
  return paths;
}

}  // namespace chainps
