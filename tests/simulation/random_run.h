#pragma once

#include <cstdint>

namespace chainps::simulation {

/// Draws a cluster, a workload and a fault schedule from `seed`, runs them and checks the result.
/// Returns Simulation::get_event_hash(), or throws a Violation.
uint64_t run_seed(uint64_t seed, bool is_traced = false);

}  // namespace chainps::simulation
