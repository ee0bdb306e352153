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

 private:
  FileDescriptor lock_;
  DiskId disk_id_{};
  DataDirectoryOptions options_;
  StoredConfiguration configuration_;
};

}  // namespace chainps
