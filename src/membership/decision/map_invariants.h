#pragma once

#include "membership/detection/observations.h"

namespace chainps {

/// Aborts unless `next` may be published after `current`, given the servers' `reports`. A stored map cannot be taken
/// back, and a wrong one loses acknowledged pushes, whereas the chains keep serving without a manager.
///
/// It restates the safety rules independently of the code that decides.
void assert_map_invariants(const ClusterMap& current, const ClusterMap& next, const PhaseReports& reports);

}  // namespace chainps
