#include "bench/fault_impact.h"

#include <algorithm>
#include <cmath>

#include "base/containers.h"

namespace chainps::bench {
namespace {

/// Covers the retransmission backoff after an isolation, which is at most as long as the isolation.
Interval get_outage(const Fault& fault) {
  return {fault.at_s, fault.is_permanent() ? INFINITY : fault.at_s + 2 * fault.duration_s + kFailoverSeconds};
}

template <class Visitor>
void visit_overlapping_calls(const History& history, Interval interval, const Visitor& visit) {
  for (const WorkerHistory& worker : history.workers) {
    for (const auto* calls : {&worker.pushes, &worker.pulls}) {
      for (const CallSample& call : *calls) {
        if (interval.overlaps(call)) visit(call);
      }
    }
  }
}

/// Extends `interval` until every call that overlaps it has ended.
Interval extend_over_calls(const History& history, Interval interval) {
  visit_overlapping_calls(history, interval,
                          [&](const CallSample& call) { interval.end_s = std::max(interval.end_s, call.get_end_s()); });
  return interval;
}

/// Returns the latest fault that targeted the evicted server, or null.
const FaultRecord* find_cause(const History& history, const Eviction& eviction) {
  const FaultRecord* cause = nullptr;
  for (const FaultRecord& record : history.faults) {
    if (record.fault.at_s <= eviction.time_s && contains_value(record.victim_names, eviction.server_name))
      cause = &record;
  }
  if (cause == nullptr || cause->fault.action == FaultAction::kRestart) return cause;
  return get_outage(cause->fault).contains(eviction.time_s) ? cause : nullptr;
}

FaultImpact measure_fault_impact(const History& history, const FaultRecord& record) {
  const Fault& fault = record.fault;
  FaultImpact impact;
  double eviction_s = fault.at_s;
  double repaired_s = fault.at_s;
  for (const Eviction& eviction : history.trace.evictions) {
    if (find_cause(history, eviction) != &record || impact.eviction_count == record.victim_names.size()) continue;
    ++impact.eviction_count;
    eviction_s = eviction.time_s;
    repaired_s = eviction.repaired_s.value_or(INFINITY);
  }
  impact.repair_s = std::isinf(repaired_s) ? std::nullopt : std::optional(repaired_s - fault.at_s);
  for (const ByteSample& copy : history.trace.repair_traffic) {
    if (Interval{fault.at_s, repaired_s}.contains(copy.time_s)) impact.copied_bytes += copy.bytes;
  }

  impact.first_stall = extend_over_calls(history, {fault.at_s, eviction_s});

  Interval window{fault.at_s, std::max(repaired_s, fault.at_s + fault.duration_s + kFailoverSeconds)};
  const auto next =
      std::ranges::find_if(history.faults, [&](const FaultRecord& other) { return other.fault.at_s > fault.at_s; });
  if (next != history.faults.end()) window.end_s = std::min(window.end_s, next->fault.at_s);
  visit_overlapping_calls(history, window, [&](const CallSample& call) {
    impact.stall_ms = std::max<double>(impact.stall_ms, call.latency_ms);
  });
  return impact;
}

}  // namespace

void remove_self_delayed_calls(History& history) {
  for (const FaultRecord& record : history.faults) {
    const auto is_delayed = [outage = get_outage(record.fault)](const CallSample& call) {
      return outage.overlaps(call);
    };
    for (WorkerHistory& worker : history.workers) {
      if (!contains_value(record.workers, worker.worker)) continue;
      for (auto* calls : {&worker.pushes, &worker.pulls}) std::erase_if(*calls, is_delayed);
    }
  }
}

std::vector<Interval> list_first_stalls(const History& history, const std::vector<FaultImpact>& impacts) {
  std::vector<Interval> stalls(impacts.size());
  std::ranges::transform(impacts, stalls.begin(), &FaultImpact::first_stall);
  if (!history.faults.empty()) return stalls;
  for (const Eviction& eviction : history.trace.evictions)
    stalls.push_back(extend_over_calls(history, {eviction.time_s, eviction.time_s}));
  return stalls;
}

std::vector<FaultImpact> measure_fault_impacts(const History& history) {
  std::vector<FaultImpact> impacts(history.faults.size());
  std::ranges::transform(history.faults, impacts.begin(),
                         [&](const FaultRecord& record) { return measure_fault_impact(history, record); });
  return impacts;
}

}  // namespace chainps::bench
