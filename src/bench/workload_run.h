#pragma once

#include <string>

#include "bench/cluster_monitor.h"
#include "bench/fault_injector.h"
#include "bench/history.h"
#include "bench/testbed.h"
#include "chainps/client.h"

namespace chainps::bench {

struct RunOptions {
  Shard shard;
  std::string run_id;
  uint64_t extra_step_count = 0;  // A bound on the steps of all loads beyond those of the workload itself.
};

/// The tables and worker ids of one run. Successive loads continue from the workers' last steps.
class WorkloadRun {
 public:
  /// Creates and prefills the tables.
  WorkloadRun(Testbed& testbed, const Workload& workload, const RunOptions& options);

  /// Runs `workload`, which may differ from the original only in its timing, and waits for repairs to end.
  /// Permanent faults last until the next load or the destruction of the run.
  History run_load(const Workload& workload);
  /// Like run_load(), without faults and progress lines.
  History run_probe(const Workload& workload);

 private:
  /// Returns the start time.
  TimePoint start_workers(const Workload& workload);
  History execute_load(const Workload& workload, bool is_probe);
  /// Rows expire only during a load, so that the final check knows which ones must exist.
  void set_expiry(const Workload& workload, bool is_enabled);
  void wait_for_repair() const;

  Testbed& testbed_;
  Shard shard_;
  ClusterMonitor monitor_;
  RunSpec spec_;
  Client client_;
  TimePoint fill_begin_time_;
  TimePoint fill_end_time_;
  TimePoint connect_end_time_;
  std::optional<SharedRunState> state_;
  std::optional<WorkerPool> workers_;
  std::optional<FaultInjector> injector_;
};

}  // namespace chainps::bench
