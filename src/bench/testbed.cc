#include "bench/testbed.h"

#include <algorithm>

#include "base/error.h"
#include "bench/progress.h"
#include "os/resources.h"

namespace chainps::bench {

Testbed::Testbed(const Workload& workload, const TestbedOptions& options)
    : directory_(options.data_directory.empty() ? temporary_directory_.emplace("chainps-bench").get_path()
                                                : options.data_directory),
      worker_cpus_(list_allowed_cpus()),
      cluster_file_(options.cluster_file) {
  if (cluster_file_.empty()) {
    start_cluster(workload, options.pins_servers);
  } else if (const auto data_directory = std::filesystem::absolute(cluster_file_).parent_path();
             LocalCluster::exists(data_directory)) {
    cluster_.emplace(LocalCluster::attach(data_directory));
  }
  for (const Fault& fault : workload.faults) {
    if (cluster_ || fault.target == FaultTarget::kWorkers) continue;
    throw_error(StatusCode::kInvalidArgument,
                "a fault with target = {} needs a cluster from chainps up, which {} is not",
                get_target_name(fault.target), cluster_file_.string());
  }
  std::filesystem::create_directories(get_log_directory());
}

void Testbed::start_cluster(const Workload& workload, bool pins_servers) {
  print_progress("Starting {} servers, {} spare, 3 managers and 3 etcd members", workload.server_count,
                 workload.spare_count);
  LocalClusterOptions options;
  options.server_count = workload.server_count;
  options.spare_count = workload.spare_count;
  options.encryption = workload.encryption;
  options.durability = workload.durability;
  options.min_failure_timeout_ms = workload.min_failure_timeout_ms;
  options.range_count = workload.range_count;
  options.replica_count = workload.replica_count;
  options.failure_domain_count = workload.failure_domain_count;
  options.thread_count = workload.server_thread_count;
  // No fault stops a server in order, so the size of the disk need not limit a workload.
  if (workload.durability == Durability::kMemory) options.server_arguments = {"--no-save"};
  if (pins_servers) {
    options.thread_count = std::max(options.thread_count, 1U);
    const size_t thread_count = size_t{workload.server_count + workload.spare_count} * options.thread_count;
    const size_t core_count = std::min(thread_count, worker_cpus_.size() - 1);
    if (core_count < thread_count)
      print_progress("Warning: {} server threads share {} cores", thread_count, core_count);
    options.server_cpus.assign(worker_cpus_.end() - core_count, worker_cpus_.end());
    worker_cpus_.resize(worker_cpus_.size() - core_count);
  }
  cluster_.emplace(LocalCluster::start(directory_, options));
  cluster_file_ = cluster_->get_cluster_file_path();
}

}  // namespace chainps::bench
