#pragma once

#include "ring/chain_planner.h"

namespace chainps {

/// Like plan_chains(), but ranges that are about to merge move together. If servers have left the ring, it also tries a
/// plan that starts from the ranges as they were before any split. It takes that plan if the ranges that it saves are
/// worth its copies, and the servers have the memory for all its copies at once.
bool plan_chains_and_merges(ClusterMap& map, const PlanOptions& options, size_t removed_server_count);

}  // namespace chainps
