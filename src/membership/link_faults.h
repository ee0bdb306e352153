#pragma once

#include <optional>

#include "membership/observations.h"
#include "membership/server_view.h"

// Failures of servers whose heartbeats still arrive: broken chain links and persistent lag.
namespace chainps {

/// Folds the latest heartbeats into `links` and `link_fault_times`. Call it once per kHeartbeatInterval.
void update_link_health(ServerViews& servers, Duration failure_timeout, TimePoint now);

/// Returns at most one server to evict, because its eviction may cure the other faulty links too.
std::optional<ServerFailure> find_link_failure(const ClusterMap& map, const ServerViews& servers,
                                               Duration failure_timeout, TimePoint now);

}  // namespace chainps
