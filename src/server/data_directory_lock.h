#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "disk/configuration_file.h"
#include "os/locked_directory.h"

namespace chainps {

/// A server process's claim on its data directory. It proves that the earlier processes there have ended, so that their
/// files no longer change.
///
/// Invariant: while it serves, a process uses only the directory that it opened at its start. Its stop saves to the
/// directory that the next process will open, and the files that its stop marker lists are all in that one.
class DataDirectoryLock {
 public:
  /// Throws an Error that names the path if the directory is unusable or another server holds it.
  DataDirectoryLock(const std::filesystem::path& path, Durability durability, ServerId server);

  [[nodiscard]] DiskId get_directory_id() const { return id_; }
  [[nodiscard]] const DataDirectoryOptions& get_options() const { return options_; }
  [[nodiscard]] const StoredConfiguration& get_configuration() const { return configuration_; }
  /// Thread-safe.
  [[nodiscard]] std::shared_ptr<LockedDirectory> get_directory() const;

  /// Call it repeatedly during the stop, once no thread has a role. It opens the configured path if that leads to
  /// another directory, or if files have been deleted, and then returns true: the save must start again from memory.
  /// Throws an Error if no directory can take the save.
  [[nodiscard]] bool prepare_save();

 private:
  /// Whether the configured path has been given another target. False if the directory has only been renamed.
  [[nodiscard]] bool is_replaced() const;
  [[nodiscard]] std::shared_ptr<LockedDirectory> open_save_directory(bool is_intact);
  /// Copies the files that a save cannot write from memory.
  void copy_stored_files(LockedDirectory& destination) const;

  ServerId server_;
  DataDirectoryOptions options_;
  StoredConfiguration configuration_;
  DiskId id_{};                          // Of `directory_`.
  std::filesystem::path resolved_path_;  // The configured one, when `directory_` was opened.
  TimePoint next_move_time_;
  mutable std::mutex mutex_;
  std::shared_ptr<LockedDirectory> directory_;  // Only prepare_save() changes it, under `mutex_`.
};

}  // namespace chainps
