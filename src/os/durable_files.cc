#include "os/durable_files.h"

#include <sys/stat.h>

#include <cerrno>
#include <utility>

namespace chainps {

bool is_file_missing(const std::string& path, uint64_t byte_count) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return errno == ENOENT || errno == ENOTDIR;
  return std::cmp_less(status.st_size, byte_count);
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
    if (is_file_missing(path, byte_count)) paths.insert(path);
  }
  lock.lock();
  std::erase_if(paths, [this](const std::string& path) { return !byte_counts_.contains(path); });
  return paths;
}

}  // namespace chainps
