#include "cluster/map_history.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "cluster/descriptions.h"
#include "runtime/trace.h"

namespace chainps::simulation {

void MapHistory::record_map(const ClusterMap& map) {
  const ClusterMap& previous_map = get_latest_map();
  if (map.version <= previous_map.version) return;
  maps_[map.version] = map;
  for (const RangeConfig& range : map.ranges) {
    const RangeConfig* previous_range = previous_map.find_range(range.id);
    if (previous_range != nullptr && *previous_range == range) continue;
    if (Tracer::is_enabled()) write_trace("map {}: {}", map.version, describe_range(map, range));
    if (previous_range != nullptr && previous_range->is_lost && !range.is_lost) {
      throw Violation("false loss: {} had been reported lost", describe_range(map, range));
    }
    const auto has_failed = [&](ServerId server) { return !map.is_available(server); };
    if (previous_range != nullptr && std::ranges::any_of(previous_range->joiners, has_failed))
      record_probe("joiner_failure");
    if (range.members.size() == map.replica_count && !range.joiners.empty()) record_probe("planned_move");
    if (previous_range != nullptr && map.version == previous_map.version + 1 &&
        range.members.size() < previous_range->members.size() &&
        std::ranges::none_of(previous_range->members, has_failed)) {
      throw Violation("replication: {} lost a member without a failure", describe_range(map, range));
    }
    std::set<ServerId>& participants = recent_participants_[range.id];
    if (range.members.size() >= map.replica_count) participants.clear();
    for (const ServerId participant : range.list_participants()) participants.insert(participant);
  }
}

}  // namespace chainps::simulation
