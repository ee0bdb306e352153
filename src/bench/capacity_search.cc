#include "bench/capacity_search.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "bench/fault_impact.h"
#include "bench/progress.h"
#include "bench/report.h"

namespace chainps::bench {
namespace {

constexpr double kMinCompletedFraction = 0.99;
constexpr double kProbeSeconds = 2;
constexpr double kPrecision = 1.02;
constexpr double kOverloadFactor = 8;
constexpr int kMaxProbeCount = 20;
constexpr int kMaxFullRunCount = 8;
constexpr double kMinIntervalMs = 0.01;
constexpr double kMaxStepsPerThreadSecond = 50'000;

Workload change_timing(const Workload& workload, double step_interval_ms, double duration_s) {
  return parse_workload(override_keys(workload.text, {fmt::format("step_interval_ms = {:.3f}", step_interval_ms),
                                                      fmt::format("duration_s = {}", duration_s)}),
                        workload.name);
}

/// Ends the search with the history of a load that has a violation or an error.
struct FailedLoad {
  History history;
};

ProbeResult evaluate_load(const History& history) {
  Report report = make_report(history, std::nullopt);
  report["violations"].erase("late_calls");  // The search overloads the cluster on purpose.
  if (!is_successful(report)) throw FailedLoad{history};
  const double push_ms = report["push_ms"]["p99"];
  const double pull_ms = report["pull_ms"]["p99"];
  const double completed_fraction = report["steps_completed"].get<double>() / report["steps_due"].get<double>();
  const bool is_sustained =
      std::max(push_ms, pull_ms) <= kLatencyBoundMs && completed_fraction >= kMinCompletedFraction;
  print_progress(
      "step_interval_ms = {:<8} {:6.0f} pairs/s per server, {:5.1f}% of steps, p99 push {:6.1f} pull {:5.1f} ms: {}",
      report["step_interval_ms"].get<double>(), report["pairs_per_server_s"].get<double>(), 100 * completed_fraction,
      push_ms, pull_ms, is_sustained ? "sustained" : "overloaded");
  return {is_sustained, completed_fraction};
}

}  // namespace

double search_step_interval_ms(double initial_interval_ms, const std::function<ProbeResult(double)>& probe) {
  double overloaded_ms = 0;
  double sustained_ms = INFINITY;
  double margin = 0.04;
  double interval_ms = initial_interval_ms;
  for (int count = 0; count < kMaxProbeCount && sustained_ms > std::max(overloaded_ms, kMinIntervalMs) * kPrecision;
       ++count) {
    ProbeResult result = probe(interval_ms);
    // A cold cluster misses the latency bound, at any load, and a miss bounds the whole search.
    if (count == 0 && !result.is_sustained) {
      ++count;
      result = probe(interval_ms);
    }
    (result.is_sustained ? sustained_ms : overloaded_ms) = interval_ms;
    // An overloaded cluster runs at its highest throughput, and the answer is usually near that. So the search steps
    // away from there by growing margins, until bisection is closer.
    const double middle_ms = std::sqrt(overloaded_ms * sustained_ms);
    if (overloaded_ms == 0) {
      interval_ms = std::max(interval_ms / kOverloadFactor, kMinIntervalMs);
      continue;
    }
    const double saturated_ms = interval_ms / std::max(result.completed_fraction, 0.01);
    interval_ms = result.is_sustained ? std::max(middle_ms, interval_ms / (1 + margin))
                                      : std::min(middle_ms, saturated_ms * (1 + margin));
    margin = std::min(1.0, margin * 1.5);
  }
  if (std::isinf(sustained_ms)) {
    throw_error(StatusCode::kUnavailable, "p99 exceeds {} ms even at step_interval_ms = {:.0f}", kLatencyBoundMs,
                overloaded_ms);
  }
  return sustained_ms;
}

uint64_t bound_capacity_step_count(const Workload& workload) {
  const double total_s = kMaxProbeCount * kProbeSeconds + kMaxFullRunCount * workload.duration_s;
  return static_cast<uint64_t>(total_s * kMaxStepsPerThreadSecond * workload.server_count *
                               std::max(workload.server_thread_count, 1U));
}

History run_at_capacity(WorkloadRun& run, const Workload& workload) try {
  double interval_ms = search_step_interval_ms(workload.step_interval_ms / kOverloadFactor, [&](double probed_ms) {
    return evaluate_load(
        run.run_probe(change_timing(workload, probed_ms, std::min(kProbeSeconds, workload.duration_s))));
  });
  for (int count = 1;; ++count) {
    History history = run.run_load(change_timing(workload, interval_ms, workload.duration_s));
    const ProbeResult result = evaluate_load(history);
    if (result.is_sustained) return history;
    // A fault may leave the cluster changed, so a run with faults is not repeated.
    if (count == kMaxFullRunCount || !workload.faults.empty()) {
      history.errors.push_back(fmt::format("the full run did not sustain step_interval_ms = {:.3f}", interval_ms));
      return history;
    }
    interval_ms *= std::pow(kPrecision, 2 * count) / std::max(result.completed_fraction, 0.5);
  }
} catch (FailedLoad& failure) {
  return std::move(failure.history);
}

}  // namespace chainps::bench
