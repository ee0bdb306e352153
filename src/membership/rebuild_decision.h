#pragma once

#include <optional>

#include "membership/observations.h"

// Which standby and joiner logs can rebuild a range that has no reachable member. With durability = "disk", the data
// of a crashed server counts too, once another process has started on its data directory.
namespace chainps {

/// Returns `range` with the failures that the servers of its rebuild have reported, and without those of dead servers.
RangeConfig record_rebuild_failures(const ClusterMap& map, RangeConfig range, const PhaseReports& reports);

/// Whether `range` has a rebuild whose servers are all available and have reported no failure.
bool is_rebuild_running(const ClusterMap& map, const RangeConfig& range);

/// Returns a rebuild by available servers. It prefers the latest standby, which needs the fewest entries.
std::optional<Rebuild> plan_rebuild(const ClusterMap& map, const RangeConfig& range);

/// Whether a rebuild would be possible if every unreachable server returned.
bool may_be_rebuilt(const ClusterMap& map, const RangeConfig& range);

}  // namespace chainps
