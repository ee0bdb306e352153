#include "bench/report.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/containers.h"
#include "bench/fault_impact.h"
#include "bench/percentile.h"

namespace chainps::bench {
namespace {

using Counters = WorkerCounters<uint64_t>;
using CallList = std::vector<CallSample> WorkerHistory::*;

constexpr uint32_t kTimelinePeriodMs = 100;

double round_figure(double value) { return std::round(value * 1000) / 1000; }

Report divide_figure(std::optional<double> dividend, std::optional<double> divisor) {
  return dividend && divisor > 0 ? Report(round_figure(*dividend / *divisor)) : Report();
}

uint64_t sum_counter(const History& history, uint64_t Counters::* counter) {
  uint64_t total = 0;
  for (const WorkerHistory& worker : history.workers) total += worker.counters.*counter;
  return total;
}

Report summarize_milliseconds(std::vector<float> times_ms) {
  const auto get_percentile = [&](double percent) { return round_figure(select_percentile(times_ms, percent)); };
  return {{"p50", get_percentile(50)},
          {"p99", get_percentile(99)},
          {"p999", get_percentile(99.9)},
          {"max", get_percentile(100)},
          {"count", times_ms.size()}};
}

/// Summarizes the calls that satisfy `is_selected`.
template <class Predicate>
Report summarize_latencies(const History& history, CallList calls, const Predicate& is_selected) {
  std::vector<float> latencies;
  for (const WorkerHistory& worker : history.workers) {
    for (const CallSample& call : worker.*calls) {
      if (is_selected(call)) latencies.push_back(call.latency_ms);
    }
  }
  return summarize_milliseconds(std::move(latencies));
}

Report summarize_durations(const History& history, CallList calls) {
  std::vector<float> durations;
  for (const WorkerHistory& worker : history.workers) {
    for (const CallSample& call : worker.*calls) {
      if (call.duration_ms > 0) durations.push_back(call.duration_ms);
    }
  }
  return summarize_milliseconds(std::move(durations));
}

Report make_timeline(const History& history, CallList calls, double duration_s) {
  std::vector<std::vector<float>> periods(static_cast<size_t>(std::ceil(duration_s * 1000 / kTimelinePeriodMs)));
  for (const WorkerHistory& worker : history.workers) {
    for (const CallSample& call : worker.*calls) {
      periods[std::min<size_t>(call.due_ms / kTimelinePeriodMs, periods.size() - 1)].push_back(call.latency_ms);
    }
  }
  Report timeline;
  for (std::vector<float>& latencies : periods) {
    timeline["p50"].push_back(round_figure(select_percentile(latencies, 50)));
    timeline["p99"].push_back(round_figure(select_percentile(latencies, 99)));
    timeline["max"].push_back(round_figure(select_percentile(latencies, 100)));
  }
  return timeline;
}

struct StepCounts {
  uint64_t due_count = 0;
  uint64_t completed_count = 0;
};

/// Leaves out the steps that were due while a fault had their own worker dead, paused or isolated.
StepCounts count_steps(const Workload& workload, const History& history) {
  StepCounts counts{.completed_count = sum_counter(history, &Counters::completed_step_count)};
  for (const WorkerHistory& worker : history.workers) {
    const auto count_due_steps = [&](double time_s) { return workload.count_due_steps(worker.worker, time_s); };
    const auto completed_pushes =
        std::span(worker.pushes).first(std::min<size_t>(worker.counters.completed_step_count, worker.pushes.size()));
    counts.due_count += count_due_steps(workload.duration_s);
    for (const auto& [fault, victim_names, workers] : history.faults) {
      if (!contains_value(workers, worker.worker)) continue;
      const Interval absence{fault.at_s, fault.is_permanent() ? workload.duration_s : fault.at_s + fault.duration_s};
      counts.due_count -= count_due_steps(absence.end_s) - count_due_steps(absence.begin_s);
      counts.completed_count -= std::ranges::count_if(completed_pushes, [&](const CallSample& push) {
        return absence.begin_s <= push.get_due_s() && push.get_due_s() < absence.end_s;
      });
    }
  }
  counts.completed_count = std::min(counts.completed_count, counts.due_count);  // A sample's due time is rounded.
  return counts;
}

uint64_t count_late_calls(const History& history) {
  const auto is_violation = [&](const CallSample& call) {
    // The bound is on reconfigurations, not on how long someone else keeps the cluster switched off.
    const auto overlaps_call = [&](Interval restart) { return restart.overlaps(call); };
    return is_late(call) && !(history.faults.empty() && std::ranges::any_of(history.trace.restarts, overlaps_call));
  };
  uint64_t count = 0;
  for (const WorkerHistory& worker : history.workers)
    count += std::ranges::count_if(worker.pushes, is_violation) + std::ranges::count_if(worker.pulls, is_violation);
  return count;
}

Report count_violations(const History& history, const CheckResult& check) {
  return {{"lost", check.lost_count + sum_counter(history, &Counters::lost_step_count)},
          {"duplicated", check.duplicated_count},
          {"partial", check.partial_count},
          {"stale_reads", sum_counter(history, &Counters::stale_read_count)},
          {"backward_reads", sum_counter(history, &Counters::backward_read_count)},
          {"expired_early", sum_counter(history, &Counters::early_expiry_count)},
          {"returned_rows", sum_counter(history, &Counters::returned_row_count)},
          {"diverged_replicas", check.diverged_range_count},
          {"unanswered", sum_counter(history, &Counters::unanswered_count)},
          {"late_calls", count_late_calls(history)},
          {"unhealthy_ranges", check.unhealthy_range_count}};
}

void add_throughput(const Workload& workload, const History& history, StepCounts steps, Report& report) {
  const uint64_t pair_count = sum_counter(history, &Counters::update_message_count);
  report["steps_due"] = steps.due_count;
  report["steps_completed"] = steps.completed_count;
  report["update_messages_per_worker_s"] = divide_figure(pair_count, workload.duration_s * history.workers.size());
  report["pairs_per_server_s"] = divide_figure(pair_count, workload.duration_s * history.server_count);
  report["retries"] = sum_counter(history, &Counters::retry_count);
}

void add_latencies(const History& history, const std::vector<FaultImpact>& impacts, Report& report) {
  const auto is_any_time = [](const CallSample&) { return true; };
  const auto is_quiet = [&](const CallSample& call) {
    return std::ranges::none_of(history.faults, [&](const FaultRecord& record) {
      return Interval{record.fault.at_s, record.fault.at_s + kFailoverSeconds}.overlaps(call);
    });
  };
  const std::vector<Interval> first_stalls = list_first_stalls(history, impacts);
  const auto is_copying = [&](const CallSample& call) {
    const auto contains_time = [&](Interval interval) { return interval.contains(call.get_due_s()); };
    return std::ranges::any_of(history.trace.copy_intervals, contains_time) &&
           std::ranges::none_of(first_stalls, contains_time);
  };
  report["push_ms"] = summarize_latencies(history, &WorkerHistory::pushes, is_any_time);
  report["pull_ms"] = summarize_latencies(history, &WorkerHistory::pulls, is_any_time);
  report["push_call_ms"] = summarize_durations(history, &WorkerHistory::pushes);
  report["pull_call_ms"] = summarize_durations(history, &WorkerHistory::pulls);
  report["quiet_push_ms"] = summarize_latencies(history, &WorkerHistory::pushes, is_quiet);
  report["quiet_pull_ms"] = summarize_latencies(history, &WorkerHistory::pulls, is_quiet);
  report["copy_push_ms"] = summarize_latencies(history, &WorkerHistory::pushes, is_copying);
}

void add_usage(const ResourceUsage& usage, Report& report) {
  const double million_pairs = static_cast<double>(usage.pair_count) / 1e6;
  report["server_cpu_us_per_pair"] = divide_figure(usage.server_cpu_s, million_pairs);
  report["worker_cpu_us_per_pair"] = divide_figure(usage.worker_cpu_s, million_pairs);
  report["pairs_per_server_core_s"] = divide_figure(usage.pair_count, usage.server_cpu_s);
  report["server_rss_bytes"] = usage.server_rss.empty() ? Report() : Report(usage.server_rss.back().bytes);
}

/// Returns the time from `fault` until push p99 stays within kLatencyBoundMs in every period of the timeline, or
/// nullopt if it has not recovered by the end of the run or by the next separate fault.
std::optional<double> measure_catch_up_s(const History& history, const Fault& fault, const Report& push_timeline) {
  constexpr double kPeriodSeconds = kTimelinePeriodMs / 1000.0;
  const Report& periods = push_timeline["p99"];
  size_t end_index = periods.size();
  for (const FaultRecord& other : history.faults) {
    if (other.fault.at_s <= fault.at_s + kFailoverSeconds) continue;
    // A fault also delays the calls that were due just before it.
    end_index = std::min(end_index, static_cast<size_t>(other.fault.at_s / kPeriodSeconds) - 1);
  }
  for (size_t index = end_index; index > 0 && static_cast<double>(index) * kPeriodSeconds > fault.at_s; --index) {
    if (periods[index - 1] <= kLatencyBoundMs) continue;
    if (index == end_index) return std::nullopt;
    return static_cast<double>(index) * kPeriodSeconds - fault.at_s;
  }
  return 0;
}

void add_faults(const History& history, const std::vector<FaultImpact>& impacts, const Report& timeline,
                Report& report) {
  size_t unexplained_count = history.trace.evictions.size();
  Report faults = Report::array();
  for (size_t index = 0; index < impacts.size(); ++index) {
    const Fault& fault = history.faults[index].fault;
    const FaultImpact& impact = impacts[index];
    unexplained_count -= impact.eviction_count;
    faults.push_back({{"action", get_action_name(fault.action)},
                      {"target", get_target_name(fault.target)},
                      {"victims", history.faults[index].victim_names},
                      {"at_s", round_figure(fault.at_s)},
                      {"duration_s", round_figure(fault.duration_s)},
                      {"stall_ms", round_figure(impact.stall_ms)},
                      {"catch_up_s", divide_figure(measure_catch_up_s(history, fault, timeline["push_ms"]), 1)},
                      {"repair_s", divide_figure(impact.repair_s, 1)},
                      {"copied_bytes", impact.copied_bytes}});
  }
  report["evictions"] = history.trace.evictions.size();
  report["copied_row_bytes"] = history.trace.copied_row_bytes;
  report["restarts"] = history.trace.restarts.size();
  report["unexplained_evictions"] = unexplained_count;
  report["faults"] = std::move(faults);
}

Report make_run_timeline(const Workload& workload, const History& history) {
  Report timeline{{"start_unix_s", history.start_unix_s},
                  {"period_ms", kTimelinePeriodMs},
                  {"push_ms", make_timeline(history, &WorkerHistory::pushes, workload.duration_s)},
                  {"pull_ms", make_timeline(history, &WorkerHistory::pulls, workload.duration_s)},
                  {"server_rss_bytes", Report::array()},
                  {"evictions", Report::array()}};
  for (const auto [time_s, bytes] : history.usage.server_rss)
    timeline["server_rss_bytes"].push_back({round_figure(time_s), bytes});
  for (const Eviction& eviction : history.trace.evictions)
    timeline["evictions"].push_back({round_figure(eviction.time_s), eviction.server_name});
  return timeline;
}

}  // namespace

Report make_report(History history, const std::optional<CheckResult>& check) {
  const Workload workload = parse_workload(history.spec.workload_text, "workload");
  const StepCounts steps = count_steps(workload, history);
  remove_self_delayed_calls(history);
  const std::vector<FaultImpact> impacts = measure_fault_impacts(history);
  Report report{{"name", workload.name},
                {"step_interval_ms", workload.step_interval_ms},
                {"violations", count_violations(history, check.value_or(CheckResult()))},
                {"errors", history.errors}};
  add_throughput(workload, history, steps, report);
  add_latencies(history, impacts, report);
  add_usage(history.usage, report);
  if (check) {
    report["state_bytes"] = check->state_bytes;
    report["healthy"] = check->is_healthy;
    report["checked_pushes"] = check->push_count;
    report["checked_rows"] = check->row_count;
  }
  Report timeline = make_run_timeline(workload, history);
  add_faults(history, impacts, timeline, report);
  report["timeline"] = std::move(timeline);
  return report;
}

bool is_successful(const Report& report) {
  const Report& violations = report["violations"];
  return report["errors"].empty() &&
         std::all_of(violations.begin(), violations.end(), [](const Report& count) { return count == 0; });
}

}  // namespace chainps::bench
