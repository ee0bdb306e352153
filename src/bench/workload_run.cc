#include "bench/workload_run.h"

#include <algorithm>

#include "bench/bench_table.h"
#include "bench/progress.h"
#include "bench/resource_meter.h"
#include "bench/run_coordinator.h"
#include "bench/waiting.h"

namespace chainps::bench {
namespace {

/// Lets every worker process learn the start time before it has come.
constexpr Duration kStartDelay = 200ms;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kRepairTimeout = 5min;
/// A cluster that is not healthy, and has had no joiner for this long, lacks the servers to repair itself.
constexpr Duration kIdleRepairTimeout = 3s;
/// Applies instead while a reachable server waits to be readmitted.
constexpr Duration kReadmissionTimeout = 40s;

bool awaits_readmission(const StatusResponse& status) {
  return std::ranges::any_of(status.servers, [&](const ServerStatus& server) {
    return server.is_reachable && !status.map.is_available(server.info.id);
  });
}

}  // namespace

WorkloadRun::WorkloadRun(Testbed& testbed, const Workload& workload, const RunOptions& options)
    : testbed_(testbed),
      shard_(options.shard),
      monitor_(ClusterFile::read(testbed.get_cluster_file()), shard_),
      spec_{
          .prefix = choose_run_prefix(testbed.get_cluster_file(), workload, shard_, options.run_id),
          .plan = {.seed = workload.seed,
                   .worker_count = workload.worker_count,
                   .total_step_count = workload.worker_count * workload.get_max_step_count() + options.extra_step_count,
                   .step_interval_s = workload.step_interval_ms / 1000,
                   .ranks_per_session = workload.ranks_per_session}},
      client_(connect_client(testbed.get_cluster_file())),
      fill_begin_time_(get_current_time()) {
  for (const BenchTable& table : open_tables(client_, workload, spec_)) {
    const TableWorkload& layout = table.plan.get_table();
    if (!layout.prefill) continue;
    print_progress("Filling {:?}: {:.2f} GB of values", layout.name,
                   static_cast<double>(table.get_value_count(layout.row_count)) * sizeof(float) / 1e9);
    prefill_table(testbed.get_cluster_file(), table, shard_);
  }
  fill_end_time_ = get_current_time();
}

History WorkloadRun::run_load(const Workload& workload) { return execute_load(workload, /*is_probe=*/false); }
History WorkloadRun::run_probe(const Workload& workload) { return execute_load(workload, /*is_probe=*/true); }

TimePoint WorkloadRun::start_workers(const Workload& workload) {
  injector_.reset();
  workers_.reset();
  spec_.workload_text = workload.text;
  workers_.emplace(state_.emplace(spec_),
                   WorkerPoolOptions{.cluster_file = testbed_.get_cluster_file(),
                                     .log_file = testbed_.get_log_directory() / "workers.log",
                                     .shard = shard_,
                                     .cpus = testbed_.get_worker_cpus(),
                                     .is_cluster_local = testbed_.get_local_cluster() != nullptr});
  workers_->start_processes();
  connect_end_time_ = get_current_time();
  set_expiry(workload, /*is_enabled=*/true);
  if (shard_.count > 1) wait_for_shards(client_, spec_, shard_);
  const TimePoint start_time = get_current_time() + kStartDelay;
  state_->set_start_time(start_time);
  monitor_.start_trace(start_time);
  sleep_until(start_time);
  return start_time;
}

History WorkloadRun::execute_load(const Workload& workload, bool is_probe) {
  if (!is_probe) print_progress("Training with {} workers for {} s", workload.worker_count, workload.duration_s);
  const TimePoint connect_begin_time = get_current_time();
  const TimePoint start_time = start_workers(workload);
  const TimePoint end_time = start_time + to_duration(workload.duration_s);
  History history{
      .spec = spec_, .shard = shard_, .start_unix_s = to_seconds(std::chrono::system_clock::now().time_since_epoch())};
  history.fill_interval = {to_seconds(fill_begin_time_ - start_time), to_seconds(fill_end_time_ - start_time)};
  history.connect_interval = {to_seconds(connect_begin_time - start_time), to_seconds(connect_end_time_ - start_time)};
  history.server_count =
      std::ranges::count(monitor_.get_status()->map.servers, ServerState::kServing, &ServerRecord::state);

  const std::span<const Fault> faults = state_->get_workload().faults;
  injector_.emplace(state_->get_workload(), faults.first(is_probe ? 0 : faults.size()), start_time,
                    testbed_.get_local_cluster(), *workers_, monitor_);
  ResourceMeter meter(*state_, *workers_, testbed_.get_local_cluster());
  ProgressPrinter progress(*state_, workers_->get_workers());
  for (TimePoint sample_time = start_time; sample_time < end_time;) {
    sample_time = std::min(sample_time + kSampleInterval, end_time);
    while (get_current_time() < sample_time)
      sleep_until(std::min(sample_time, get_current_time() + injector_->advance()));
    const double time_s = get_elapsed_s(start_time);
    meter.take_sample(time_s);
    if (!is_probe) progress.print_updates(time_s, injector_->get_records(), monitor_.get_trace());
  }
  injector_->finish();
  set_expiry(workload, /*is_enabled=*/false);
  history.expiry_end_s = get_elapsed_s(start_time);

  history.errors = injector_->get_errors();
  std::ranges::move(workers_->join_processes(), std::back_inserter(history.errors));
  for (const uint32_t worker : workers_->get_workers()) history.workers.push_back(state_->get_history(worker));
  wait_for_repair();
  if (shard_.count > 1 && shard_.index == 0) release_shard_barrier(client_, spec_);
  history.faults = injector_->get_records();
  history.trace = monitor_.get_trace();
  history.usage = meter.get_usage();
  return history;
}

void WorkloadRun::set_expiry(const Workload& workload, bool is_enabled) {
  for (const TableWorkload& table : workload.tables) {
    if (table.ttl_s == 0) continue;
    client_.alter_table(spec_.prefix + table.name,
                        {.row_policy = is_enabled ? RowPolicy{.ttl_s = table.ttl_s} : RowPolicy{}});
  }
}

void WorkloadRun::wait_for_repair() const {
  TimePoint active_time = get_current_time();
  const auto has_settled = [&] {
    const auto status = monitor_.get_status();
    if (has_joiner(status->map)) active_time = get_current_time();
    const Duration timeout = awaits_readmission(*status) ? kReadmissionTimeout : kIdleRepairTimeout;
    return status->is_healthy || get_current_time() > active_time + timeout;
  };
  wait_until(has_settled, kRepairTimeout);
}

}  // namespace chainps::bench
