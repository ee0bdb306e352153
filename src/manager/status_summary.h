#pragma once

#include <array>
#include <span>
#include <string_view>

#include "wire/admin_messages.h"

// What `chainps status`, the metrics and the bench derive from a StatusResponse.
namespace chainps {

/// Those of ServerState, then two for which the map has yet to catch up.
inline constexpr auto kServerStateNames =
    std::to_array<std::string_view>({"serving", "spare", "draining", "evicted", "crashed", "removed", "stopped",
                                     "stopping", "unreachable", "starting"});

std::string_view get_state_name(const ClusterMap& map, const ServerStatus& server);

/// Returns why `server` needs an operator's attention, or an empty string. A restart under its name or a removal ends
/// that.
std::string describe_server_failure(const StatusResponse& status, const ServerStatus& server);

/// Returns 0 unless the server has reported a replica of `range`.
uint64_t get_state_bytes(const StatusResponse& status, ServerId server_id, RangeId range);

struct CopyProgress {
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
};

/// Sums over the joiners of `ranges`.
CopyProgress get_copy_progress(const StatusResponse& status, std::span<const RangeConfig> ranges);

}  // namespace chainps
