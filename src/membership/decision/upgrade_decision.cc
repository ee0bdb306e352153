#include "membership/decision/upgrade_decision.h"

#include "base/error.h"

namespace chainps {

// Invariant: a restore finalizes no upgrade, so it can be part of a rollback.
uint32_t choose_active_version(const ClusterMap& unstarted_map, const std::vector<ServerInfo>& servers) {
  if (unstarted_map.active_version != 0) return unstarted_map.active_version;
  uint32_t version = kProtocolVersion;
  for (const ServerInfo& server : servers) version = std::min(version, server.protocol_version);
  return version;
}

Status finalize_upgrade(MapDecision& decision, uint32_t version) {
  ClusterMap& map = decision.map;
  if (version <= map.active_version) return {};
  // An older process refuses every later map. One that is only cut off may have the replica that a repair needs.
  std::vector<ServerId> older_servers;
  for (const ServerRecord& record : map.servers) {
    const bool may_take_part =
        record.is_available() || (!has_crashed(record.state) && map.count_held_ranges(record.info.id) > 0);
    if (may_take_part && record.info.protocol_version < version) older_servers.push_back(record.info.id);
  }
  if (!older_servers.empty()) {
    return make_status(StatusCode::kConflict,
                       "these servers do not have protocol version {}, so upgrade them first: {}", version,
                       map.format_names(older_servers));
  }
  map.active_version = version;
  decision.reasons.push_back(fmt::format("an operator finalized the upgrade to protocol version {}", version));
  return {};
}

}  // namespace chainps
