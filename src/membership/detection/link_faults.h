#pragma once

#include <vector>

#include "membership/detection/observations.h"
#include "membership/detection/server_view.h"

// Failures of servers whose heartbeats still arrive: broken chain links.
namespace chainps {

/// A link with this lag or silence is impaired.
constexpr Duration get_lag_limit(Duration failure_timeout) { return failure_timeout * 2 / 5; }

/// Folds the latest heartbeats into `links` and `link_fault_times`. Call it once per kHeartbeatInterval.
void update_link_health(ServerViews& servers, Duration failure_timeout, TimePoint now);

/// Returns the servers to evict for one faulty link, because that may cure the others too: one of its ends and, if the
/// link crosses a cut between groups of servers, the rest of the smaller group.
std::vector<ServerFailure> find_link_failures(const ClusterMap& map, const ServerViews& servers,
                                              Duration failure_timeout, TimePoint now);

}  // namespace chainps
