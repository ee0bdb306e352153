#pragma once

#include <set>
#include <string>
#include <vector>

#include "bench/workload.h"
#include "wire/admin_messages.h"

namespace chainps::bench {

/// Returns the index of the range whose log grew the most from `earlier` to `current`.
size_t find_busiest_range(const StatusResponse& earlier, const StatusResponse& current);

/// Returns the names of the servers that `target` denotes, in the order in which a fault's `count` takes them. A chain
/// position is followed by the other members of the range at `range_index`. Joiners and copy sources are sought from
/// that range onward. The servers in `failed_names` count as already removed from the map.
std::vector<std::string> list_target_servers(const ClusterMap& map, FaultTarget target, size_t range_index,
                                             const std::set<std::string>& failed_names);

/// Returns the names of all servers and spares of `domain_count` failure domains, beginning with those of the chain of
/// the range at `range_index`, head first. Servers in `failed_names` count as removed. Returns nothing unless another
/// domain remains.
std::vector<std::string> list_domain_servers(const ClusterMap& map, size_t domain_count, size_t range_index,
                                             const std::set<std::string>& failed_names);

}  // namespace chainps::bench
