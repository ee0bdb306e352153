#include "cluster/map_history.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "cluster/descriptions.h"
#include "membership/range_decision.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {

bool holds_replica(const RangeConfig& range, ServerId server) {
  return range.has_member(server) || range.find_former_member(server) != nullptr;
}

}  // namespace

void MapHistory::record_map(const ClusterMap& map) {
  const ClusterMap& previous_map = get_latest_map();
  if (map.version <= previous_map.version) return;
  maps_[map.version] = map;
  if (!permits_false_verdicts_) check_verdicts(map);
  for (const ServerRecord& server : map.servers) {
    if (server.state == ServerState::kRemoved) removed_servers_.insert(server.info.id);
  }
  for (const RangeConfig& range : map.ranges) {
    const RangeConfig* previous_range = previous_map.find_range(range.id);
    if (previous_range != nullptr && *previous_range == range) continue;
    if (Tracer::is_enabled()) write_trace("map {}: {}", map.version, describe_range(map, range));
    const auto has_failed = [&](ServerId server) { return !map.is_available(server); };
    if (previous_range != nullptr && std::ranges::any_of(previous_range->joiners, has_failed))
      record_probe("joiner_failure");
    if (range.members.size() == map.replica_count && !range.joiners.empty()) record_probe("planned_move");
    if (previous_range != nullptr && map.version == previous_map.version + 1 &&
        range.members.size() < previous_range->members.size() &&
        std::ranges::none_of(previous_range->members, has_failed)) {
      throw Violation("replication: {} lost a member without a failure", describe_range(map, range));
    }
    record_repair(map, previous_range, range);
    has_reported_loss_ |= range.is_lost;
    if (range.is_lost &&
        must_survive(range.id, [&](ServerId server) { return is_dead_(server) || map.has_crashed(server); })) {
      throw Violation("false loss: {}", describe_range(map, range));
    }
  }
}

void MapHistory::check_verdicts(const ClusterMap& map) const {
  for (const ServerRecord& server : map.servers) {
    if (server.state == ServerState::kCrashed && !is_dead_(server.info.id)) {
      throw Violation("false verdict: map {} lists the live server {} as crashed", map.version, server.info.name);
    }
  }
}

void MapHistory::record_repair(const ClusterMap& map, const RangeConfig* previous_range, const RangeConfig& range) {
  Repair& repair = repairs_[range.id];
  if (previous_range != nullptr && (std::ranges::any_of(range.joiners, had_full_disk_) ||
                                    previous_range->joiner_history.size() >= kMaxHistoryForCrashedFormerMember)) {
    for (const ServerId server : previous_range->list_referenced_servers()) {
      const bool has_verdict =
          map.find_server(server) == nullptr || (map.has_crashed(server) && !map.is_stopped(server));
      if (has_verdict && holds_replica(*previous_range, server) && !holds_replica(range, server))
        repair.forgotten_former_members.insert(server);
    }
  }
  if (range.members.size() >= map.replica_count) repair = {};
  const std::vector<ServerId> participants = range.list_participants();
  if (!participants.empty() && participants.size() < map.replica_count)
    repair.participants.try_emplace(map.replica_count - participants.size());
  for (auto& [missing_count, servers] : repair.participants) servers.insert(participants.begin(), participants.end());
}

bool MapHistory::must_survive(RangeId range, const ServerPredicate& is_dead) const {
  const Repair& repair = repairs_.at(range);
  const auto has_failed = [&](ServerId server) {
    return is_dead(server) || removed_servers_.contains(server) || repair.forgotten_former_members.contains(server);
  };
  return std::ranges::all_of(repair.participants, [&](const auto& entry) {
    return entry.first + std::ranges::count_if(entry.second, has_failed) < get_latest_map().replica_count;
  });
}

}  // namespace chainps::simulation
