#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "os/file.h"

namespace chainps {

/// A directory that one process has opened and locked. Every operation is relative to the descriptor, so it reaches the
/// same directory after a rename, and never another one that has taken the path.
///
/// Invariant: nothing is reported durable once the directory has lost a required file, by which the next process would
/// recognize it. Those files are never created again, because a copy of the directory may be about to replace it.
///
/// Thread-safe. The methods block, and throw an Error that names the path.
class LockedDirectory {
 public:
  /// Creates the directory if necessary. Throws if it is not writable, or if another process has locked it.
  explicit LockedDirectory(std::filesystem::path path);

  /// Where the directory was when it was opened. Only for messages.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Whether `path` leads to this directory now.
  [[nodiscard]] bool is_at_path(const std::filesystem::path& path) const;
  /// Returns the sorted names of the entries.
  [[nodiscard]] std::vector<std::string> list_files() const;
  [[nodiscard]] bool has_file(const std::string& name) const;
  /// Returns UINT64_MAX if the file system does not tell.
  [[nodiscard]] uint64_t get_free_bytes() const;

  [[nodiscard]] FileDescriptor open_file(const std::string& name, int flags) const;
  [[nodiscard]] Buffer read_file(const std::string& name) const;
  /// Opens a new file for writing. `name` must not exist.
  FileDescriptor create_file(const std::string& name);
  /// Returns once `content` is durable. After a power loss, `name` has either its old content or `content`.
  void replace_file(const std::string& name, std::span<const std::byte> content);
  /// Like replace_file(), with the content of `name` in `source`.
  void copy_file(const LockedDirectory& source, const std::string& name);
  /// Best effort.
  void remove_file(const std::string& name);
  /// Makes the names of all files durable.
  void sync_names() const;

  /// Makes `name` a required file, like the lock file. Call it before other threads use the directory.
  void require_file(std::string name) { required_names_.push_back(std::move(name)); }
  [[nodiscard]] bool has_required_files() const;
  /// Whether it has the required files, and all that this object has written and not removed.
  [[nodiscard]] bool has_all_files() const;
  /// Call it after a sync of `file`. Throws kDataLoss unless `name` still links to it, and the required files exist.
  void check_link(const std::string& name, const FileDescriptor& file) const;
  /// Releases the lock, so that the directory can be opened again. It then counts as having lost a required file.
  void unlock();

 private:
  [[nodiscard]] bool is_linked(const std::string& name, const FileDescriptor& file) const;
  void check_required_files() const;
  void record_written_file(const std::string& name);
  void replace_file_with(const std::string& name, const std::function<void(const FileDescriptor&)>& write_content);

  std::filesystem::path path_;
  FileDescriptor directory_;
  FileDescriptor lock_;
  std::atomic<bool> is_locked_ = true;
  std::vector<std::string> required_names_;
  mutable std::mutex mutex_;
  std::set<std::string> written_names_;  // Guarded by `mutex_`.
};

/// Makes the entries of the directory `path` durable, and its own name and those of its ancestors.
void sync_directory_and_ancestors(const std::filesystem::path& path);

}  // namespace chainps
