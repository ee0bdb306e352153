#pragma once

#include <optional>
#include <vector>

#include "bench/history.h"

namespace chainps::bench {

/// The time after a fault in which calls may be delayed.
inline constexpr double kFailoverSeconds = 2;
/// The p99 up to which a cluster keeps up with its load.
inline constexpr double kLatencyBoundMs = 50;

/// Whether `call` took longer than a reconfiguration may delay it.
inline bool is_late(const CallSample& call) { return call.duration_ms > 1000 * kFailoverSeconds; }

struct FaultImpact {
  size_t eviction_count = 0;
  double stall_ms = 0;                 // The longest call of a live worker around the fault.
  Interval first_stall;                // Until every call that was due before the eviction has ended.
  std::optional<double> repair_s = 0;  // nullopt if some range never regained its members.
  uint64_t copied_bytes = 0;
};

/// Removes the calls that a fault of their own worker delayed, which say nothing about the cluster.
void remove_self_delayed_calls(History& history);

/// Returns the impact of each of `history.faults` on the calls of `history`.
std::vector<FaultImpact> measure_fault_impacts(const History& history);

/// Returns the first_stall of each of `impacts` or, in a run whose faults came from outside, of each eviction.
std::vector<Interval> list_first_stalls(const History& history, const std::vector<FaultImpact>& impacts);

}  // namespace chainps::bench
