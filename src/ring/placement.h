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

/// If the ranges lack planned chains, as those of format version 3 do, gives each the one of the ring: replica_count
/// servers clockwise from its token holder, in distinct failure domains where there are enough. A reversed range has
/// the same servers in the opposite order.
void plan_ring_chains(ClusterMap& map);

/// An empty failure domain is distinct from all.
size_t count_failure_domains(const ClusterMap& map, const std::vector<ServerId>& servers);

/// Whether the ring has enough failure domains for a chain, and several servers in some of them.
bool has_shared_domains(const ClusterMap& map);

/// Whether `server` is to become a member of `range`, because it is planned and would cost the chain no failure domain.
bool is_awaited_member(const ClusterMap& map, const RangeConfig& range, ServerId server);

/// Gives `destination` the place of `source` in every planned chain.
void transfer_tokens(ClusterMap& map, ServerId source, ServerId destination);

/// Removes the positions up to `position` from `range`, and returns them as the range `id`. Both get the next epoch.
RangeConfig split_off_range(RangeConfig& range, RingPosition position, RangeId id);

}  // namespace chainps
