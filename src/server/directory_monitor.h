#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "node/server_node.h"
#include "os/durable_files.h"
#include "server/data_directory_lock.h"

namespace chainps {

/// Notices that another program has deleted files from the data directory of a running server, and writes them again.
/// It accesses the disk on its own thread and on the caller's, and never on an event loop.
///
/// Invariant: the directory regains its identity only once it has every file that a rebuild may read. Until then the
/// next process finds a new directory. Otherwise a rebuild would take a missing log for an epoch without entries.
class DirectoryMonitor {
 public:
  /// Runs a task on each server thread in turn, and returns after the last.
  using NodeVisitor = std::function<void(const std::function<void(ServerNode&)>&)>;

  /// With disk durability, sets the directory of `files` and adds the inherited ones. Call it before a server thread
  /// starts.
  static void add_inherited_files(const DataDirectoryLock& directory, DurableFiles& files);

  DirectoryMonitor(DataDirectoryLock& directory, DurableFiles& files, NodeVisitor visit_nodes);

  /// Ends the periodic checks, which could replace a file that the stop has just listed.
  void begin_stop();
  /// Returns whether a stop whose files were all durable may report its save. Repeat it until then.
  bool verify_save();

 private:
  void run_checks(const std::stop_token& stop_token);
  [[nodiscard]] bool is_durable() const { return directory_.get_disk_id() != DiskId{}; }
  [[nodiscard]] bool is_directory_intact() const;
  /// Like restore_directory(), but reports an error and returns false.
  bool try_restore_directory();
  /// Returns false while files are being written. Throws an Error if the server cannot use the directory.
  bool restore_directory();
  void restore_lock();
  void log_new_error(const std::string& message);

  std::mutex mutex_;  // Held during a check.
  DataDirectoryLock& directory_;
  DurableFiles& files_;
  NodeVisitor visit_nodes_;
  bool is_stopping_ = false;
  bool has_warned_ = false;
  std::string last_error_;
  std::jthread thread_;
};

}  // namespace chainps
