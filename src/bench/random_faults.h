#pragma once

#include <vector>

#include "bench/workload.h"

namespace chainps::bench {

/// Returns a soak schedule, derived from the workload's seed, with an incident about every `interval_s`. An incident
/// starts from a healthy cluster, and is one fault or two in quick succession. It never targets so many servers that a
/// range may lose data or must wait for a server.
std::vector<Fault> generate_random_faults(const Workload& workload, double interval_s);

}  // namespace chainps::bench
