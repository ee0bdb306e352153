#pragma once

#include "membership/decision/map_decision.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Applies an operator's request to `decision.map`, or returns why that is unsafe; `decision` must then be discarded.
/// A repeated request changes nothing, but is checked again. `heard_servers` are those whose heartbeats arrive.
Status apply_server_action(MapDecision& decision, const ServerActionRequest& request, const ShareLimits& limits,
                           const std::vector<ServerId>& heard_servers,
                           const std::vector<RangeId>& restored_ranges = {});

/// Returns the ranges without members that an available server has completely rebuilt from the files of a stop.
std::vector<RangeId> list_restored_ranges(const ClusterMap& map, const ServerViews& servers);

/// Counts the ranges of which `server` may hold data: in its memory, or in files of earlier processes on its data
/// directory.
size_t count_needed_ranges(const ClusterMap& map, ServerId server);

}  // namespace chainps
