#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bench/table_plan.h"
#include "bench/workload.h"

// What a run records. Times are in seconds from the start of the load.
namespace chainps::bench {

/// One of `count` interleaved shares of the workers or of the rows.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;
};

/// All that is needed to regenerate the updates of a run.
struct RunSpec {
  std::string workload_text;
  std::string prefix;  // Of the run's table names and worker ids. Unique in the cluster.
  PlanSettings plan;

  [[nodiscard]] std::string get_worker_id(uint32_t worker) const {
    return prefix + "worker_" + std::to_string(worker - worker % plan.ranks_per_session);
  }

  bool operator==(const RunSpec&) const = default;
};

struct CallSample {
  uint32_t due_ms = 0;
  float latency_ms = 0;   // From the due time, so it includes the wait behind the worker's earlier calls.
  float duration_ms = 0;  // From the submission. 0 for a call that was not submitted by itself.

  [[nodiscard]] double get_due_s() const { return due_ms / 1000.0; }
  [[nodiscard]] double get_end_s() const { return get_due_s() + latency_ms / 1000.0; }
};

/// `Counter` is atomic while the worker runs.
template <class Counter>
struct WorkerCounters {
  Counter submitted_step;
  Counter acknowledged_step;
  Counter completed_step_count;
  Counter update_message_count;
  Counter retry_count;
  Counter lost_step_count;  // Acknowledged steps that the reopened session did not know.
  Counter stale_read_count;
  Counter backward_read_count;
  Counter unanswered_count;
  Counter early_expiry_count;
  Counter returned_row_count;
};

struct WorkerHistory {
  uint32_t worker = 0;
  WorkerCounters<uint64_t> counters{};
  std::vector<CallSample> pushes;
  std::vector<CallSample> pulls;
};

struct FaultRecord {
  Fault fault;  // With the actual time.
  std::vector<std::string> victim_names;
  std::vector<uint32_t> workers;
};

struct Interval {
  double begin_s = 0;
  double end_s = 0;

  [[nodiscard]] bool contains(double time_s) const { return begin_s <= time_s && time_s <= end_s; }
  [[nodiscard]] bool overlaps(const CallSample& call) const {
    return call.get_due_s() <= end_s && begin_s <= call.get_end_s();
  }
};

struct Eviction {
  std::string server_name;
  double time_s = 0;
  std::optional<double> repaired_s;  // When every range next had all its members, and all were available.
};

struct ByteSample {
  double time_s = 0;
  uint64_t bytes = 0;
};

/// The changes of the cluster map.
struct ClusterTrace {
  std::vector<Eviction> evictions;
  std::vector<Interval> copy_intervals;    // In which some range had a joiner.
  std::vector<Interval> restarts;          // Outages in which every member of some range was replaced by a new process.
  std::vector<ByteSample> repair_traffic;  // The increases of the servers' RepairTraffic::total_bytes.
  uint64_t copied_row_bytes = 0;
};

struct ResourceUsage {
  uint64_t pair_count = 0;  // In the period that the CPU times cover.
  double worker_cpu_s = 0;
  std::optional<double> server_cpu_s;  // Servers are measured only in a local cluster.
  std::vector<ByteSample> server_rss;
};

struct History {
  RunSpec spec;
  Shard shard;
  double start_unix_s = 0;
  Interval fill_interval;     // In which the shard prefilled its rows.
  Interval connect_interval;  // In which its workers opened their sessions and made their first pulls.
  double expiry_end_s = 0;    // By then, the tables have lost their ttl_s.
  uint32_t server_count = 0;  // Serving at the start.
  std::vector<WorkerHistory> workers;
  std::vector<FaultRecord> faults;
  ClusterTrace trace;
  ResourceUsage usage;
  std::vector<std::string> errors;  // Failed calls, crashed workers and faults without a target.
};

void write_history(const std::filesystem::path& path, const History& history);
History read_history(const std::filesystem::path& path);
/// Throws unless `paths` hold each shard of one run exactly once.
History merge_history_files(const std::vector<std::filesystem::path>& paths);

}  // namespace chainps::bench
