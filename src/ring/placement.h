#pragma once

#include <cstdint>
#include <vector>

#include "ring/cluster_map.h"

namespace chainps {

/// Returns the first map of a cluster, without id, version or lineage. At least one of `servers` is not a spare.
///
/// The arcs are even. Unless failure domains differ in size or tokens are shuffled, the servers' numbers of heads, of
/// tails and of replicas each differ by at most one, and a server has chain links only to its two ring neighbours.
ClusterMap create_initial_map(std::vector<ServerInfo> servers, uint32_t range_count, uint32_t replica_count,
                              bool shuffles_tokens = false);

/// Returns the chain that `range` converges to: up to replica_count serving servers, clockwise from
/// its token holder, in distinct failure domains where there are enough. Draining servers fill in if there are too few.
/// A reversed range has the same servers in the opposite order.
std::vector<ServerId> get_target_chain(const ClusterMap& map, const RangeConfig& range);

void transfer_tokens(ClusterMap& map, ServerId source, ServerId destination);

}  // namespace chainps
