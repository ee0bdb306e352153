#pragma once

#include <functional>

#include "bench/workload_run.h"

namespace chainps::bench {

struct ProbeResult {
  bool is_sustained = false;
  double completed_fraction = 0;  // Of the due steps.
};

/// Returns the smallest step interval, to within 2%, for which `probe` is sustained. Throws if none is.
double search_step_interval_ms(double initial_interval_ms, const std::function<ProbeResult(double)>& probe);

/// The RunOptions::extra_step_count that run_at_capacity() needs.
uint64_t bound_capacity_step_count(const Workload& workload);

/// Finds the shortest step interval at which push p99 and pull p99 stay within 50 ms and 99% of the due steps
/// complete. Short probes propose it, and a run of the full duration confirms it. Returns that run.
History run_at_capacity(WorkloadRun& run, const Workload& workload);

}  // namespace chainps::bench
