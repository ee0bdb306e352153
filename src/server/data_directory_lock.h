#pragma once

#include <filesystem>

#include "disk/configuration_file.h"
#include "os/file.h"

namespace chainps {

/// A server process's claim on its data directory. With Durability::kMemory, it takes no lock, because
/// the names of the data files of two processes differ.
class DataDirectoryLock {
 public:
  /// Throws an Error that names the path if the directory is unusable or another server holds it.
  DataDirectoryLock(const std::filesystem::path& path, Durability durability);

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
