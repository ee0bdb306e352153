#include "bench/progress.h"

#include <fmt/ranges.h>

#include "base/ids.h"
#include "bench/percentile.h"

namespace chainps::bench {

ProgressPrinter::ProgressPrinter(const SharedRunState& run, std::span<const uint32_t> workers)
    : run_(run),
      workers_(workers),
      period_s_(run.get_workload().duration_s > 120 ? 10 : 1),
      sample_counts_(run.get_workload().worker_count) {}

void ProgressPrinter::print_updates(double time_s, std::span<const FaultRecord> faults, const ClusterTrace& trace) {
  for (; fault_count_ < faults.size(); ++fault_count_) {
    const auto& [fault, victim_names, workers] = faults[fault_count_];
    const std::string victims =
        workers.size() > 3 ? std::to_string(workers.size()) : fmt::to_string(fmt::join(victim_names, ", "));
    print_progress("{:8.2f} s  fault: {} {} ({})", fault.at_s, get_action_name(fault.action),
                   get_target_name(fault.target), victims);
  }
  for (; eviction_count_ < trace.evictions.size(); ++eviction_count_) {
    const Eviction& eviction = trace.evictions[eviction_count_];
    print_progress("{:8.2f} s  {} is evicted", eviction.time_s, eviction.server_name);
  }
  if (repair_count_ < eviction_count_ && trace.evictions.back().repaired_s) {
    repair_count_ = eviction_count_;
    print_progress("{:8.2f} s  every range has all its replicas", *trace.evictions.back().repaired_s);
  }
  if (std::floor(time_s / period_s_) > std::floor(period_begin_s_ / period_s_)) print_period(time_s);
}

void ProgressPrinter::print_period(double time_s) {
  std::vector<float> pushes = take_latencies(CallKind::kPush);
  std::vector<float> pulls = take_latencies(CallKind::kPull);
  uint64_t read_violation_count = 0;
  for (const uint32_t worker : workers_) {
    const auto& counters = run_.get_worker(worker).counters;
    read_violation_count += counters.stale_read_count + counters.backward_read_count;
  }
  print_progress("{:8.2f} s  {:6.0f} steps/s   push p50 {:5.1f}  p99 {:5.1f}  max {:5.1f} ms   pull p99 {:5.1f} ms{}",
                 time_s, static_cast<double>(pushes.size()) / (time_s - period_begin_s_), select_percentile(pushes, 50),
                 select_percentile(pushes, 99), select_percentile(pushes, 100), select_percentile(pulls, 99),
                 read_violation_count == 0 ? "" : fmt::format("   {} STALE OR BACKWARD READS", read_violation_count));
  period_begin_s_ = time_s;
}

std::vector<float> ProgressPrinter::take_latencies(CallKind kind) {
  std::vector<float> latencies;
  for (const uint32_t worker : workers_) {
    const auto samples = run_.get_samples(worker, kind);
    for (const CallSample& sample :
         samples.subspan(std::exchange(sample_counts_[worker][to_underlying(kind)], samples.size()))) {
      latencies.push_back(sample.latency_ms);
    }
  }
  return latencies;
}

}  // namespace chainps::bench
