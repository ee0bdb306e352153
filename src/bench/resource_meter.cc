#include "bench/resource_meter.h"

#include <cmath>
#include <ctime>

#include "bench/waiting.h"
#include "os/resources.h"

namespace chainps::bench {

ResourceMeter::ResourceMeter(const SharedRunState& run, const WorkerPool& workers, const LocalCluster* cluster)
    : run_(run), workers_(workers), cluster_(cluster) {
  take_sample(0);
  usage_ = {.server_rss = usage_.server_rss};
}

void ResourceMeter::take_sample(double time_s) {
  usage_.pair_count = 0;
  for (const uint32_t worker : workers_.get_workers())
    usage_.pair_count += run_.get_worker(worker).counters.update_message_count;
  for (const ProcessId process : workers_.list_processes()) usage_.worker_cpu_s += take_cpu_s(process);
  if (cluster_ == nullptr) return;

  const bool is_rss_due = usage_.server_rss.empty() || std::floor(time_s) > usage_.server_rss.back().time_s;
  if (is_rss_due) usage_.server_rss.push_back({time_s});
  for (const LocalNode& node : cluster_->list_nodes()) {
    if (node.role != NodeRole::kServer) continue;
    usage_.server_cpu_s = usage_.server_cpu_s.value_or(0) + take_cpu_s(node.process);
    if (is_rss_due) usage_.server_rss.back().bytes += read_resident_bytes(node.process.pid);
  }
}

double ResourceMeter::take_cpu_s(ProcessId process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process.pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  const Duration cpu_time = time.tv_sec * 1s + time.tv_nsec * 1ns;
  return to_seconds(cpu_time - std::exchange(cpu_times_[{process.pid, process.start_ticks}], cpu_time));
}

}  // namespace chainps::bench
