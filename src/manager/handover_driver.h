#pragma once

#include <functional>
#include <thread>

#include "checkpoint/handover.h"
#include "manager/catalog_store.h"
#include "net/event_loop.h"

namespace chainps {

/// Runs a CheckpointHandover on its own thread while servers drain, and releases them in the catalog. Every manager has
/// one, and there is no leader: the servers merge their requests, and the first to finish writes the release.
class HandoverDriver {
 public:
  /// Returns the manager's map if the drain of a server that may be alive was requested. Called on the driver's thread.
  using MapQuery = std::function<std::optional<ClusterMap>()>;

  HandoverDriver(ClusterFile cluster, CatalogStore& store, MapQuery query_draining_map);

 private:
  /// Returns once no server is leaving.
  void release_servers(const std::stop_token& stop_token);
  /// Returns the failure that keeps a server, if there is one.
  Status run_handover(CheckpointHandover& handover, const ClusterMap& map, const HandoverServers& servers);
  /// Lists the checkpoints of `server` whose entries etcd may have lost. Throws Error if it must be repeated.
  void refill_catalog(const ClusterMap& map, const ServerInfo& server);
  void run_loop(EventLoop& loop, const CheckpointHandover& handover, const std::function<bool()>& condition,
                const std::stop_token& stop_token);

  ClusterFile cluster_;
  CatalogStore& store_;
  MapQuery query_draining_map_;
  CheckpointCatalog catalog_;          // As last read.
  std::vector<ServerId> leaving_ids_;  // Of the running handover.
  std::string error_;                  // Of the last handover.
  /// The leaving servers that refill_catalog() has examined, each with the tag of the map's last recovery.
  std::set<std::pair<ServerId, uint64_t>> examined_servers_;
  TimePoint check_time_;
  std::jthread thread_;
};

}  // namespace chainps
