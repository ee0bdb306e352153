#pragma once

#include <algorithm>

#include "ring/cluster_map.h"

namespace chainps {

/// Stopped servers do not count. If the last of a cluster to stop served alone, only its directory would be current.
inline bool is_crash_presumed(const ClusterMap& map, ServerId server) {
  return map.has_crashed(server) && !map.may_have_stopped(server);
}

/// RangeConfig::crash_count has the crashes of the servers that `range` no longer lists. A server that only took part
/// in a rebuild does not count, because it has changed no file.
inline uint32_t count_listed_crashes(const ClusterMap& map, RangeConfig range) {
  range.rebuild.reset();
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
