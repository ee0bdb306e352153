#pragma once

#include <functional>
#include <thread>

#include "checkpoint/handover.h"
#include "manager/catalog_refiller.h"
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
  void run_loop(EventLoop& loop, const CheckpointHandover& handover, const std::function<bool()>& condition,
                const std::stop_token& stop_token);

  ClusterFile cluster_;
  CatalogStore& store_;
  MapQuery query_draining_map_;
  CheckpointCatalog catalog_;          // As last read.
  std::vector<ServerId> leaving_ids_;  // Of the running handover.
  std::string error_;                  // Of the last handover.
  CatalogRefiller refiller_{cluster_, store_, CatalogRefiller::Scope::kOwnDisks};
  TimePoint check_time_;
  std::jthread thread_;
};

}  // namespace chainps
