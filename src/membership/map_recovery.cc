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

/// A participant that has restarted may confirm the map from an old disk. A lost epoch of a degraded range probably had
/// one of its returned standbys as the second participant, so their disks must confirm the map as well.
void add_witnesses_for_old_disks(const ClusterMap& map, const ServerViews& servers, std::set<ServerId>& witnesses) {
  const auto has_restarted = [&](ServerId participant) {
    return std::ranges::any_of(servers, [&](const auto& entry) {
      return !entry.second.state && entry.second.info.has_data_of(map.find_server(participant)->info);
    });
  };
  for (const RangeConfig& range : map.ranges) {
    if (range.standbys.empty() || std::ranges::none_of(range.list_participants(), has_restarted)) continue;
    for (const Standby& standby : range.standbys) {
      if (!map.is_removed(standby.server)) witnesses.insert(standby.server);
    }
  }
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

/// A lost map may have promoted these joiners, and told the standbys, which are no witnesses, to drop their replicas.
/// Restarting the copies would then leave fewer replicas than either map lists.
void promote_caught_up_joiners(const ClusterMap& map, const ServerViews& servers, RangeConfig& range) {
  for (const ServerId joiner : std::vector(range.joiners)) {
    if (range.members.size() >= map.replica_count || !map.is_available(joiner)) continue;
    const ReplicaReport* report = servers.at(joiner).find_report(range);
    if (report == nullptr || report->epoch != range.epoch || report->phase != ReplicaPhase::kCaughtUp) continue;
    record_probe("recovery_promotes_joiner");
    range.members.push_back(joiner);
    range.is_lost = false;
    std::erase(range.joiners, joiner);
    std::erase_if(range.standbys, [&](const Standby& standby) { return standby.server == joiner; });
  }
}

void advance_epoch(RangeConfig& range, Epoch epoch) {
  if (auto& history = range.joiner_history; !history.empty() && history.back().epoch == range.epoch) {
    if (history.back().joiners == range.joiners) history.pop_back();
    history.push_back({epoch, range.joiners});
  }
  range.epoch = epoch;
}

}  // namespace

std::vector<ServerId> list_missing_witnesses(const ClusterMap& map, const MapFence& fence, const ServerViews& servers) {
  std::set<ServerId> witnesses = list_witnesses(map);
  if (map.version >= fence.min_version) {
    std::erase_if(witnesses, std::bind_front(&ClusterMap::is_removed, &map));
  } else if (map.durability == Durability::kDisk) {
    add_witnesses_for_old_disks(map, servers, witnesses);
  }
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

MapDecision decide_recovered_map(const ClusterMap& map, const MapFence& fence, const ServerViews& servers,
                                 const std::vector<ServerId>& removed_servers) {
  MapDecision decision{map, {fmt::format("continues from map {}, after etcd may have lost records", map.version)}};
  for (const ServerId server : removed_servers) {
    decision.map.find_server(server)->state = ServerState::kRemoved;
    decision.reasons.push_back(
        fmt::format("an operator accepted the loss of what only server {} held", map.format_names({server})));
  }
  for (RangeConfig& range : decision.map.ranges) {
    promote_caught_up_joiners(decision.map, servers, range);
    advance_epoch(range, std::max(range.epoch + 1, fence.min_version));
  }
  return decision;
}

}  // namespace chainps
