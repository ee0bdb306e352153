#pragma once

#include <algorithm>

#include "ring/cluster_map.h"

namespace chainps {

/// Stopped servers do not count. If the last of a cluster to stop served alone, only its directory would be current.
inline bool is_crash_presumed(const ClusterMap& map, ServerId server) {
  return map.has_crashed(server) && !map.may_have_stopped(server);
}

/// Counts the crashes since `range` last had replica_count members. RangeConfig::crash_count has those of the servers
/// that it no longer lists. A server that only took part in a rebuild does not count, because it has changed no file.
inline uint32_t count_listed_crashes(const ClusterMap& map, RangeConfig range) {
  range.rebuild.reset();
  // A range lists earlier servers beyond such an epoch if it is synced, or if a recovery of the map has decided it.
  Epoch complete_epoch = kNoEpoch;
  for (const auto& [epoch, joiners, synced_members] : range.joiner_history) {
    if (synced_members.empty() ? joiners.empty() : synced_members.size() >= map.replica_count) complete_epoch = epoch;
  }
  std::erase_if(range.joiner_history, [&](const EpochJoiners& entry) { return entry.epoch < complete_epoch; });
  std::erase_if(range.former_members,
                [&](const FormerMember& former_member) { return former_member.eviction_epoch <= complete_epoch; });
  return std::ranges::count_if(range.list_referenced_servers(),
                               [&](ServerId server) { return is_crash_presumed(map, server); });
}

/// Whether `member` may be the only participant in the epoch that follows `range`. The number of crashes does not
/// suffice, because one machine can crash many times while another is merely paused.
inline bool may_serve_alone(const ClusterMap& map, const RangeConfig& range, ServerId member) {
  return map.durability == Durability::kMemory &&
         1 + range.crash_count + count_listed_crashes(map, range) >= map.replica_count &&
         std::ranges::all_of(range.list_referenced_servers(),
                             [&](ServerId server) { return server == member || is_crash_presumed(map, server); });
}

}  // namespace chainps
