#pragma once

#include <filesystem>

#include "disk/configuration_file.h"
#include "os/file.h"

namespace chainps {

/// A server process's claim on its data directory. It proves that the earlier processes there have ended, so that their
/// files no longer change.
class DataDirectoryLock {
 public:
  /// Throws an Error that names the path if the directory is unusable or another server holds it.
  DataDirectoryLock(const std::filesystem::path& path, Durability durability, ServerId server);

  [[nodiscard]] DiskId get_disk_id() const { return disk_id_; }
  [[nodiscard]] const DataDirectoryOptions& get_options() const { return options_; }
  [[nodiscard]] const StoredConfiguration& get_configuration() const { return configuration_; }
  /// With durability = "disk", returns kDataLoss if another program has emptied or deleted the directory.
  [[nodiscard]] Status check_files() const;

  /// Returns the current location of `path`, which starts with the directory's original path. It follows a renamed
  /// directory, unless the original path leads to a copy or a replacement of it. Thread-safe.
  [[nodiscard]] std::string resolve_path(const std::string& path) const;

 private:
  /// Whether `directory` has the disk id or, with memory durability, the start marker of this process.
  [[nodiscard]] bool is_own_directory(const std::filesystem::path& directory) const;
  /// Whether the original path has a new directory or a new symbolic link, and no server has used its target. Always
  /// false with disk durability, whose files cannot be split between two directories.
  [[nodiscard]] bool has_replacement_directory() const;

  FileDescriptor lock_;
  ServerId server_;
  DiskId disk_id_{};
  DataDirectoryOptions options_;
  std::filesystem::path initial_canonical_path_;
  StoredConfiguration configuration_;
};

}  // namespace chainps
