#include "membership/map_recovery.h"

#include <set>

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

std::set<ServerId> list_witnesses(const ClusterMap& map) {
  std::set<ServerId> witnesses;
  for (const RangeConfig& range : map.ranges) {
    // While a range has members, a standby is useless without the log of a current joiner.
    const auto servers = range.members.empty() ? range.list_referenced_servers() : range.list_participants();
    witnesses.insert(servers.begin(), servers.end());
  }
  for (const ServerRecord& record : map.servers) {
    if (record.is_available()) witnesses.insert(record.info.id);
  }
  return witnesses;
}

bool has_confirmed_map(const ServerView& server, const ClusterMap& map, const MapFence& fence) {
  return std::ranges::all_of(server.threads, [&](const ThreadView& thread) {
    const ServerHeartbeat& heartbeat = thread.heartbeat;
    if (heartbeat.cluster_id != map.cluster_id || heartbeat.map_version > map.version) return false;
    // Only a rollback that nothing revealed can have forked the lineage. An operator must then choose a branch.
    if (map.version - heartbeat.map_version < map.lineage.size() && !contains_value(map.lineage, heartbeat.map_tag))
      return false;
    if (map.version >= fence.min_version) return heartbeat.promise.map_version == map.version;
    return heartbeat.promise.fence == fence;
  });
}

}  // namespace

std::vector<ServerId> list_missing_witnesses(const ClusterMap& map, const MapFence& fence, const ServerViews& servers) {
  std::set<ServerId> witnesses = list_witnesses(map);
  if (map.version >= fence.min_version) std::erase_if(witnesses, std::bind_front(&ClusterMap::is_removed, &map));
  for (const auto& entry : servers) {
    const ServerView& server = entry.second;
    if (!has_confirmed_map(server, map, fence)) continue;
    if (is_bug_seeded("one_witness_confirms_map")) return {};
    std::erase_if(witnesses, [&](ServerId witness) { return server.info.has_data_of(map.find_server(witness)->info); });
  }
  return {witnesses.begin(), witnesses.end()};
}

Status describe_recovery(const ClusterMap& map, const MapFence& fence, const ServerViews& servers) {
  return make_status(StatusCode::kDataLoss,
                     "etcd may have lost maps after version {}; waiting for servers [{}] to confirm it. If they can "
                     "never return, pass all of them to 'chainps remove --accept-data-loss'",
                     map.version, map.format_names(list_missing_witnesses(map, fence, servers)));
}

MapDecision decide_recovered_map(const ClusterMap& map, const MapFence& fence,
                                 const std::vector<ServerId>& removed_servers) {
  MapDecision decision{map, {fmt::format("continues from map {}, after etcd may have lost records", map.version)}};
  for (RangeConfig& range : decision.map.ranges) {
    const Epoch epoch = std::max(range.epoch + 1, fence.min_version);
    if (!range.joiner_history.empty() && range.joiner_history.back().epoch == range.epoch) {
      range.joiner_history.back().epoch = epoch;
    }
    range.epoch = epoch;
  }
  for (const ServerId server : removed_servers) {
    decision.map.find_server(server)->state = ServerState::kRemoved;
    decision.reasons.push_back(
        fmt::format("an operator accepted the loss of what only server {} held", map.format_names({server})));
  }
  return decision;
}

}  // namespace chainps
