#pragma once

#include <optional>
#include <vector>

#include "membership/move_budget.h"

namespace chainps {

/// Returns a server that has memory for a replica of `range` and does not take part in it yet: the first of
/// `target_chain`, or else the emptiest serving server, in a new failure domain if possible.
/// `range` must not be counted in `budget`.
std::optional<ServerId> choose_repair_joiner(const ClusterMap& map, const RangeConfig& range,
                                             const std::vector<ServerId>& target_chain, const MoveBudget& budget);

}  // namespace chainps
