#pragma once

#include <list>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "bench/cluster_monitor.h"
#include "bench/network_isolation.h"
#include "bench/worker_pool.h"
#include "launcher/local_cluster.h"

namespace chainps::bench {

/// Carries out a schedule of faults. Destroying it ends the pauses and isolations that are still in effect.
class FaultInjector {
 public:
  /// `cluster` may be null if the faults target only workers.
  FaultInjector(const Workload& workload, std::span<const Fault> faults, TimePoint start_time, LocalCluster* cluster,
                WorkerPool& workers, const ClusterMonitor& monitor);
  ~FaultInjector();

  /// Begins and ends the faults that are due. Returns how soon it should be called again.
  Duration advance();
  /// Ends the faults that have a duration, and kills the workers that are paused or isolated permanently.
  void finish();

  [[nodiscard]] const std::vector<FaultRecord>& get_records() const { return records_; }
  /// One for each fault that found no target.
  [[nodiscard]] const std::vector<std::string>& get_errors() const { return errors_; }

 private:
  struct Victim {
    std::string name;
    std::optional<size_t> victim_index;  // In the WorkerPool. Without it, `name` is a node of the cluster.
    Fault fault;
    bool is_injected = false;
    ProcessId process;
    std::optional<NetworkIsolation> isolation;
  };

  /// Returns false if the next faults must wait.
  bool begin_next_faults(double time_s);
  [[nodiscard]] std::list<Victim> list_candidates(const Fault& fault, const StatusResponse& status);
  [[nodiscard]] std::vector<std::string> list_target_nodes(const Fault& fault, const StatusResponse& status,
                                                           const std::set<std::string>& failed_names);
  void record_fault(const Fault& fault, const std::list<Victim>& victims);
  void record_missing_target(const Fault& fault);
  /// A worker's fault is injected during a push if possible, since that is the hard case.
  [[nodiscard]] bool should_inject(const Victim& victim, double time_s) const;
  void inject_fault(Victim& victim);
  void revert_fault(const Victim& victim);

  const Workload& workload_;
  std::span<const Fault> pending_faults_;
  TimePoint start_time_;
  LocalCluster* cluster_;
  WorkerPool& workers_;
  const ClusterMonitor& monitor_;
  std::shared_ptr<const StatusResponse> initial_status_;
  std::optional<size_t> busiest_range_index_;  // Chosen once, so that successive faults hit the same chain.
  std::list<Victim> victims_;
  std::vector<FaultRecord> records_;
  std::vector<std::string> errors_;
};

}  // namespace chainps::bench
