#pragma once

#include <cstdint>
#include <vector>

#include "membership/decision/map_decision.h"

// The decisions that set ClusterMap::active_version.
namespace chainps {

/// Returns the active version of the cluster that `servers` start. `unstarted_map` has that of a restored cluster.
uint32_t choose_active_version(const ClusterMap& unstarted_map, const std::vector<ServerInfo>& servers);

/// Raises the active version to `version`, which the caller has found on every manager.
/// Returns kConflict, and changes nothing, if a server with an older version may still take part.
Status finalize_upgrade(MapDecision& decision, uint32_t version);

}  // namespace chainps
