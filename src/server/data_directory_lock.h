#pragma once

#include <filesystem>

#include "disk/configuration_file.h"
#include "os/durable_files.h"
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
  [[nodiscard]] const OpenDirectory& get_directory() const { return directory_; }
  [[nodiscard]] const StoredConfiguration& get_configuration() const { return configuration_; }

  /// Whether the locked file is still in the directory.
  [[nodiscard]] bool is_held() const;
  /// Locks the directory again. Throws an Error if it is unusable, missing or replaced, or if another server holds it
  /// or has left files there.
  void restore_lock();
  /// Whether the directory has the file by which the next process vouches for the files of this one: the disk id or the
  /// start marker.
  [[nodiscard]] bool has_identity() const;
  void restore_identity() const;

 private:
  [[nodiscard]] std::filesystem::path get_identity_path() const;

  ServerId server_;
  FileDescriptor lock_;
  OpenDirectory directory_;  // Constant with disk durability.
  DiskId disk_id_{};
  DataDirectoryOptions options_;
  StoredConfiguration configuration_;
};

}  // namespace chainps
