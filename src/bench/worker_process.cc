#include "bench/worker_process.h"

#include <algorithm>
#include <deque>
#include <future>

#include "bench/waiting.h"
#include "bench/worker.h"
#include "client/event_loop_thread.h"

namespace chainps::bench {
namespace {

/// A call that is still pending this long after the end of the run is unanswered.
constexpr Duration kAnswerTimeout = 5s;
/// Sessions are closed this long after the end of the run, so that closing them is not measured.
constexpr Duration kCloseDelay = 100ms;

void run_workers(std::deque<Worker>& workers, EventLoop& loop, const SharedRunState& run, bool is_restart) {
  while (!run.get_start_time()) sleep_until(get_current_time() + 20ms);
  const TimePoint start_time = *run.get_start_time();
  const Workload& workload = run.get_workload();
  loop.post([&] {
    const double skipped_s = is_restart ? get_elapsed_s(start_time) : 0;
    for (Worker& worker : workers)
      worker.start(loop, start_time, workload.count_due_steps(worker.get_index(), skipped_s));
  });
  std::this_thread::sleep_until(start_time + to_duration(workload.duration_s) + kCloseDelay);
  wait_until([&] { return std::ranges::all_of(workers, &Worker::is_stopped); }, kAnswerTimeout);
  const auto stopped = std::make_shared<std::promise<void>>();
  loop.post([&workers, stopped] {
    std::ranges::for_each(workers, &Worker::stop);
    stopped->set_value();
  });
  stopped->get_future().wait();
}

}  // namespace

void run_worker_process(const WorkerProcessOptions& options) {
  SharedRunState run(options.shared_state_file);
  const bool is_restart = run.get_start_time().has_value();
  const Workload& workload = run.get_workload();
  ClientOptions client_options{.coalesce = workload.coalesce,
                               .atomicity = workload.atomicity,
                               .bfloat16 = workload.bfloat16,
                               .merge_pushes = workload.merge_pushes,
                               .group_ranges = workload.group_ranges};
  std::vector<BenchTable> tables;
  std::vector<std::vector<float>> gradients;
  std::deque<Worker> workers;
  for (const uint32_t worker : options.workers) {
    client_options.worker_id = run.get_spec().get_worker_id(worker);
    Client client = Client::connect(options.cluster_file, client_options);
    if (workers.empty()) {
      client_options.io_thread = client.get_io_thread();
      tables = open_tables(client, workload, run.get_spec());
      for (const BenchTable& table : tables)
        gradients.emplace_back(table.get_value_count(table.plan.get_table().rows_per_step));
    }
    workers.emplace_back(worker, std::move(client), tables, gradients, run);
  }
  run_workers(workers, client_options.io_thread->get_loop(), run, is_restart);
}

}  // namespace chainps::bench
