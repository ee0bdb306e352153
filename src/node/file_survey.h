#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "chain/server_context.h"
#include "disk/replica_loader.h"

namespace chainps {

/// Finds the log positions of the replicas that earlier processes left in the data directory, so that the managers can
/// rebuild from the most advanced. It reads only the ranges of this thread that have no available member, one at a
/// time. A server that waits to be registered reads the snapshots of its synced epochs instead, because a recovery of
/// the map must know whether it needs the former members.
class FileSurvey {
 public:
  explicit FileSurvey(const ServerContext& server);

  /// Follows the server's map.
  void adopt_map();
  [[nodiscard]] const std::vector<StoredReplicaReport>& get_reports() const { return reports_; }

 private:
  /// Returns a report for each replica that a rebuild may need. It has no position if its files must be read.
  [[nodiscard]] std::vector<StoredReplicaReport> list_needed_replicas() const;
  [[nodiscard]] std::vector<StoredReplicaReport> list_synced_replicas() const;
  void read_next_replica();
  void handle_result(const ReplicaLoader::Result& result);

  const ServerContext& server_;
  Timer timer_;
  Timer registration_timer_;
  bool is_registration_overdue_ = false;
  std::deque<StoredReplicaReport> unread_replicas_;
  std::optional<StoredReplicaReport> current_replica_;  // `loader_` is reading it.
  std::optional<ReplicaLoader> loader_;
  std::vector<StoredReplicaReport> reports_;
};

}  // namespace chainps
