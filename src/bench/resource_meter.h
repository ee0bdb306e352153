#pragma once

#include <map>

#include "bench/worker_pool.h"
#include "launcher/local_cluster.h"

namespace chainps::bench {

/// Measures CPU time and memory from its construction on. A process that exits counts up to its last sample.
class ResourceMeter {
 public:
  /// With a null `cluster`, only the workers are measured.
  ResourceMeter(const SharedRunState& run, const WorkerPool& workers, const LocalCluster* cluster);

  void take_sample(double time_s);
  [[nodiscard]] const ResourceUsage& get_usage() const { return usage_; }

 private:
  /// Returns the user and kernel time of `process` since the previous call for it.
  double take_cpu_s(ProcessId process);

  const SharedRunState& run_;
  const WorkerPool& workers_;
  const LocalCluster* cluster_;
  std::map<std::pair<pid_t, uint64_t>, Duration> cpu_times_;
  ResourceUsage usage_;
};

}  // namespace chainps::bench
