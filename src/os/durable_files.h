#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "os/file.h"

namespace chainps {

/// Whether `path` is known to name no file of at least `byte_count` bytes. False after an I/O error.
bool is_file_missing(const std::string& path, uint64_t byte_count);

/// A directory that stays identified after another program has moved, deleted or replaced it.
class OpenDirectory {
 public:
  explicit OpenDirectory(std::string path);

  /// True after an I/O error.
  [[nodiscard]] bool is_at_path() const;
  /// Throws an Error unless is_at_path().
  void check_path() const;
  /// Returns a path by which the entry `path` is reached now. Throws an Error if the directory was deleted.
  [[nodiscard]] std::string resolve_path(const std::filesystem::path& path) const;
  /// As is_file_missing(), for the entry of this directory that has the file name of `path`.
  [[nodiscard]] bool lacks_file(const std::filesystem::path& path, uint64_t byte_count) const;

 private:
  std::string path_;
  FileDescriptor descriptor_;
};

/// The files on which a process relies, with their durable lengths. Thread-safe.
class DurableFiles {
 public:
  /// Confines the files to `directory`, wherever that is moved. Call it before any other method.
  void set_directory(const OpenDirectory& directory) { directory_ = &directory; }
  /// See OpenDirectory::resolve_path(). Returns `path` if no directory is set.
  [[nodiscard]] std::string resolve_path(const std::string& path) const;
  /// Throws an Error if the directory of set_directory() is no longer at its path.
  void check_directory() const;
  void add_file(const std::string& path, uint64_t byte_count);
  /// Call it before the process removes `path`.
  void forget_file(const std::string& path);
  /// Returns the files that another program has deleted or shortened.
  [[nodiscard]] std::set<std::string> list_missing_files() const;

 private:
  const OpenDirectory* directory_ = nullptr;
  mutable std::mutex mutex_;
  std::map<std::string, uint64_t> byte_counts_;
};

}  // namespace chainps
