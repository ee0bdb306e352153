#include "cluster/map_history.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "cluster/descriptions.h"
#include "membership/decision/crash_count.h"
#include "runtime/trace.h"

namespace chainps::simulation {

void MapHistory::record_map(const ClusterMap& map) {
  const ClusterMap& previous_map = get_latest_map();
  if (map.version <= previous_map.version || map.origin.restore_generation < restore_generation_) return;
  maps_[map.version] = map;
  if (!permits_false_verdicts_) check_verdicts(map);
  for (const ServerRecord& server : map.servers) {
    if (server.state == ServerState::kRemoved) removed_servers_.insert(server.info.id);
  }
  // Two recoveries from one map may also have consecutive versions.
  const bool is_successor = map.version == previous_map.version + 1 && map.lineage.size() > 1 &&
                            !previous_map.lineage.empty() && map.lineage.rbegin()[1] == previous_map.lineage.back();
  for (const RangeConfig& range : map.ranges) {
    const RangeConfig* previous_range = previous_map.find_range(range.id);
    if (previous_range != nullptr && *previous_range == range) continue;
    if (Tracer::is_enabled()) write_trace("map {}: {}", map.version, describe_range(map, range));
    const auto has_failed = [&](ServerId server) { return !map.is_available(server); };
    if (previous_range != nullptr && std::ranges::any_of(previous_range->joiners, has_failed))
      record_probe("joiner_failure");
    if (range.members.size() == map.replica_count && !range.joiners.empty()) record_probe("planned_move");
    if (previous_range != nullptr && is_successor && range.members.size() < previous_range->members.size() &&
        std::ranges::none_of(previous_range->members, has_failed)) {
      throw Violation("replication: {} lost a member without a failure", describe_range(map, range));
    }
    Repair& repair = repairs_[range.id];
    if (range.members.size() >= map.replica_count) repair = {};
    for (const ServerId server : range.list_participants()) repair.participants.insert(server);
    repair.joiners.insert(range.joiners.begin(), range.joiners.end());
    if (range.is_synced()) repair.synced_epochs.insert(range.list_participants());
    has_reported_loss_ |= range.is_lost;
    if (range.is_lost && must_survive(range.id, [&](ServerId server) {
          return has_crashed_(server) || is_crash_presumed(map, server);
        })) {
      throw Violation("false loss: {}", describe_range(map, range));
    }
  }
}

void MapHistory::start_generation(uint64_t restore_generation) {
  restore_generation_ = restore_generation;
  has_reported_loss_ = false;
  maps_ = {{kNoMapVersion, {}}};
  repairs_.clear();
}

void MapHistory::check_verdicts(const ClusterMap& map) const {
  for (const ServerRecord& server : map.servers) {
    if (server.state == ServerState::kCrashed && !is_dead_(server.info.id)) {
      throw Violation("false verdict: map {} lists the live server {} as crashed", map.version, server.info.name);
    }
  }
}

bool MapHistory::must_survive(RangeId range, const ServerPredicate& is_dead) const {
  const Repair& repair = repairs_.at(range);
  const auto is_removed = [&](ServerId server) { return removed_servers_.contains(server); };
  const auto has_failed = [&](ServerId server) { return is_dead(server) || is_removed(server); };
  const auto are_removed = [&](const std::vector<ServerId>& servers) {
    return std::ranges::all_of(servers, is_removed);
  };
  const RangeConfig* config = get_latest_map().find_range(range);
  // A rebuild from files may also have read a log that a joiner had only in memory. The history omits a removed joiner.
  const auto has_lost_log = [&](const EpochJoiners& entry) {
    const bool are_joiners_removed = entry.joiners.empty() && std::ranges::any_of(repair.joiners, is_removed);
    return entry.synced_members.empty() && (are_joiners_removed || std::ranges::any_of(entry.joiners, has_failed));
  };
  const bool is_on_disk =
      config != nullptr && config->awaits_checkpoint() && std::ranges::none_of(config->joiner_history, has_lost_log);
  return std::ranges::count_if(repair.participants, is_on_disk ? ServerPredicate(is_removed) : has_failed) <
             get_latest_map().replica_count &&
         std::ranges::none_of(repair.synced_epochs, are_removed);
}

}  // namespace chainps::simulation
