#pragma once

#include <functional>
#include <vector>

#include "base/time.h"
#include "launcher/cluster_record.h"
#include "net/cluster_file.h"

namespace chainps {

/// Waits for the nodes of a local cluster. The waits throw when a node exits, quoting its log, when `is_interrupted`
/// returns true, or after `stall_timeout` in which the servers have neither read files nor gained rows.
struct StartMonitor {
  std::filesystem::path data_directory;
  const ClusterFile& cluster;
  const std::vector<LocalNode>& nodes;
  std::function<bool()> is_interrupted;
  Duration stall_timeout = 120s;
  std::string latest_checkpoint;  // Its directory, as the managers last reported it.
  bool ends_at_restore = false;   // An unfinished restore, of `latest_checkpoint`, ends wait_until_serving().
  bool is_restoring = false;

  /// Returns when every etcd member votes.
  void wait_for_etcd() const;
  /// Returns when the cluster is healthy and every server among `nodes` has adopted its map. Throws kDataLoss if the
  /// managers report a lost range although those servers have returned.
  void wait_until_serving();
  /// Throws if a node has exited or the start is interrupted.
  void check_nodes() const;
};

/// Gives every manager time to report the cluster as healthy, since any may answer the next command. It does not fail,
/// because the cluster already serves workers.
void wait_for_all_managers(const ClusterFile& cluster);

/// Returns an error until every member of a cluster's own etcd votes. The failure of one could stall it until then.
Status check_etcd_voters(const ClusterFile& cluster);

/// Activates the managers' protocol version in a cluster whose nodes the caller has all started. Only warns on failure.
void finalize_own_upgrade(const ClusterFile& cluster);

}  // namespace chainps
