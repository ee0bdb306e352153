#pragma once

#include <memory>

#include "chain/client_registry.h"
#include "chain/gateway.h"
#include "chain/link_set.h"
#include "chain/range_log.h"
#include "chain/server_limits.h"

namespace chainps {

/// What a thread knows about the memory of the members that follow it in any chain. See MemoryAdmission.
struct DownstreamMemory {
  boost::unordered_flat_map<ServerId, MemoryUsage> usages;  // The latest reports.
  size_t unacknowledged_bytes = 0;  // The growth that the thread has admitted, and that the reports may lack.
};

/// The parts of a server thread that its replicas share.
struct ServerContext {
  ServerId id;
  uint32_t thread_index;
  const ServerLimits& limits;
  const ClusterMap& map;
  Transport& transport;
  MemorySource& memory;
  LinkSet& links;
  ClientRegistry& clients;
  Gateway& gateway;
  Timer& report_timer;  // Sends a heartbeat. Fire it when the managers wait for a new phase.
  DataDirectory& directory;
  /// With durability = "disk", the latest map that is durable in `directory`.
  MapVersion stored_map_version = 0;
  /// Of all joiner logs in memory.
  mutable size_t joiner_log_bytes = 0;
  /// Of all replay logs.
  mutable size_t replay_log_bytes = 0;
  mutable RepairTraffic repair_traffic{};
  mutable DownstreamMemory downstream_memory{};
  /// A ReplicaStore holds a copy while it compacts its file, so that only one does at a time.
  std::shared_ptr<void> compaction_token = std::make_shared<char>();

  [[nodiscard]] bool is_durable() const { return map.durability == Durability::kDisk; }
  /// Whether the data directory has files that an older map would take for current.
  [[nodiscard]] bool has_replica_files() const { return is_durable() || directory.has_stop_marker(map.cluster_id); }

  /// With durability = "disk", starts to keep the complete replica `log` on disk, unless it is kept already.
  void attach_store(RangeLog& log, const Arc& arc, const ReplicaStore* whole = nullptr) const {
    if (is_durable() && log.get_store() == nullptr)
      log.set_store(std::make_unique<ReplicaStore>(*this, arc, log, whole));
  }

  [[nodiscard]] std::shared_ptr<Link> acquire_link(const RangeConfig& range, ServerId peer,
                                                   LinkDirection direction) const {
    const ServerInfo& info = map.find_server(peer)->info;
    return links.acquire_link(info, range.get_thread_index(info), direction);
  }
};

}  // namespace chainps
