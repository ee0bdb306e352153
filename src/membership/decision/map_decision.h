#pragma once

#include <optional>
#include <string>
#include <vector>

#include "membership/detection/observations.h"
#include "membership/manager_settings.h"

namespace chainps {

/// The map keeps this many dead servers that nothing refers to, so that status can show recent failures.
inline constexpr size_t kMaxRetainedDeadServers = 8;

struct MapDecision {
  ClusterMap map;                    // Still has the cluster id, version and lineage of its predecessor.
  std::vector<std::string> reasons;  // One log line per changed server and per new epoch.
};

/// Returns the successor of `map`, or nullopt if nothing has to change. A pure function.
std::optional<MapDecision> decide_map(const ClusterMap& map, const Observations& observations,
                                      const ManagerSettings& settings);

}  // namespace chainps
