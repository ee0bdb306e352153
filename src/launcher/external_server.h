#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "launcher/cluster_record.h"

namespace chainps {

/// Lets a server that `chainps server` adds to a local cluster take part in its recovery backup. Does nothing for any
/// other server. Methods throw Error.
///
/// Invariant: no such server begins to use its data directory while the cluster awaits a recovery and has no running
/// node. So one that joins a recovery has a backup and refuses workers, and none starts from files that a rollback
/// is about to replace.
class ExternalServer {
 public:
  /// `is_interrupted` ends the waits.
  ExternalServer(const ClusterFile& cluster, std::function<bool()> is_interrupted);

  /// Call it before the server locks `server_directory`. Links it from the cluster's servers/, waits for a node, and
  /// adds it to the backup of a recovery. Throws kCancelled if it is interrupted.
  void prepare_directory(const std::filesystem::path& server_directory);
  /// Call it once the server has locked its directory. Returns false if the recovery that it has joined is to be
  /// rolled back: it must then release the directory without saving, and may start again. Otherwise the process exits
  /// with 1 once another cluster serves from the same data directory.
  [[nodiscard]] bool wait_for_recovery();

 private:
  /// Returns nothing unless the server belongs to a local cluster that has nodes, and is at its original path.
  [[nodiscard]] std::optional<ClusterRecord> try_read_record() const;
  void exit_if_replaced();

  std::filesystem::path data_directory_;  // Of the local cluster.
  std::string manager_address_;
  std::function<bool()> is_interrupted_;
  FileDescriptor start_lock_;
  std::string recovery_id_;  // Empty unless the server has joined a recovery.
  // Open only for a linked server. The path may name another directory later.
  FileDescriptor cluster_directory_;
  std::vector<LocalNode> nodes_;  // Of this server's cluster, as last recorded.
  std::jthread replacement_monitor_;
};

}  // namespace chainps
