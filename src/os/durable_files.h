#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>

namespace chainps {

/// Whether `path` is known to name no file of at least `byte_count` bytes. False after an I/O error.
bool is_file_missing(const std::string& path, uint64_t byte_count);

/// The files on which a process relies, with their durable lengths. Thread-safe.
class DurableFiles {
 public:
  void add_file(const std::string& path, uint64_t byte_count);
  /// Call it before the process removes `path`.
  void forget_file(const std::string& path);
  /// Returns the files that another program has deleted or shortened. It is the only method that accesses the disk.
  [[nodiscard]] std::set<std::string> list_missing_files() const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, uint64_t> byte_counts_;
};

}  // namespace chainps
