#pragma once

#include <vector>

#include "ring/cluster_map.h"

namespace chainps {

/// Chooses the head and the tail of the ranges under repair, so that the CPU load of the servers is as even as
/// possible. In ring order, a failed server's predecessor would inherit all of its tail work.
///
/// `changed_ranges` point into `map`. They have an unpublished epoch, so their members may be in any order.
void order_degraded_chains(const ClusterMap& map, std::vector<RangeConfig*> changed_ranges);

/// Reverses planned chains wherever that evens out the CPU load of heads and tails. It adds no pair of neighbours.
void order_planned_chains(ClusterMap& map);

}  // namespace chainps
