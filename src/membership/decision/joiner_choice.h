#pragma once

#include <optional>
#include <vector>

#include "membership/decision/move_budget.h"

namespace chainps {

/// Whether `server` is neither a participant of `range` nor on the data directory of one. A restarted server may be
/// admitted before its earlier process is evicted, and an epoch of those two would depend on a single disk.
bool is_independent_of_participants(const ClusterMap& map, const RangeConfig& range, ServerId server);

/// Returns a server that has memory for a replica of `range` and does not take part in it yet: the first of
/// `target_chain`, or else the emptiest serving server, in a new failure domain if possible.
/// `range` must not be counted in `budget`.
std::optional<ServerId> choose_repair_joiner(const ClusterMap& map, const RangeConfig& range,
                                             const std::vector<ServerId>& target_chain, const MoveBudget& budget);

/// Returns the joiner that a repair would choose if the draining members had failed, or nullopt if `range` needs none.
std::optional<ServerId> choose_drain_joiner(const ClusterMap& map, RangeConfig range,
                                            const std::vector<ServerId>& target_chain, const MoveBudget& budget);

}  // namespace chainps
