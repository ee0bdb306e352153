#include "bench/worker_process.h"

#include <algorithm>
#include <deque>
#include <future>

#include "bench/waiting.h"
#include "bench/worker.h"
#include "client/event_loop_thread.h"
#include "net/cluster_file.h"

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

/// Returns a client for each of `options.workers`. They share one I/O thread.
std::vector<std::optional<Client>> connect_clients(const WorkerProcessOptions& options, const SharedRunState& run) {
  // Connecting mostly waits for a write to etcd, which concurrent clients share.
  constexpr size_t kMaxConcurrentConnects = 8;
  const Workload& workload = run.get_workload();
  std::vector<std::optional<Client>> clients(options.workers.size());
  const auto io_thread = std::make_shared<EventLoopThread>(ClusterFile::read(options.cluster_file).read_credentials());
  const auto connect_worker = [&](size_t index) {
    ClientOptions client_options{.coalesce = workload.coalesce,
                                 .atomicity = workload.atomicity,
                                 .bfloat16 = workload.bfloat16,
                                 .merge_pushes = workload.merge_pushes,
                                 .group_ranges = workload.group_ranges};
    client_options.worker_id = run.get_spec().get_worker_id(options.workers[index]);
    client_options.ranks_per_session = workload.ranks_per_session;
    client_options.local_rank = index % workload.ranks_per_session;
    client_options.io_thread = io_thread;
    client_options.timeout = 10min;  // All sessions share the CPUs for up to millions of TLS handshakes.
    clients[index] = Client::connect(options.cluster_file, client_options);
  };
  // The ranks of a session wait for each other, so each has its own thread.
  const size_t total_thread_count = std::min(kMaxConcurrentConnects * workload.ranks_per_session, clients.size());
  std::vector<std::future<void>> threads(total_thread_count);
  for (size_t first_index = 0; first_index < total_thread_count; ++first_index) {
    threads[first_index] = std::async(std::launch::async, [&, first_index] {
      for (size_t index = first_index; index < clients.size(); index += total_thread_count) connect_worker(index);
    });
  }
  for (std::future<void>& thread : threads) thread.get();
  return clients;
}

}  // namespace

void run_worker_process(const WorkerProcessOptions& options) {
  SharedRunState run(options.shared_state_file);
  const bool is_restart = run.get_start_time().has_value();
  const Workload& workload = run.get_workload();
  // The page faults of a process that hosts many workers would delay them all.
  if (options.workers.size() >= 8) Buffer::reserve_blocks(std::min<size_t>(options.workers.size(), 32) * kMiB);
  std::vector<std::optional<Client>> clients = connect_clients(options, run);
  const auto io_thread = clients.front()->get_io_thread();
  const std::vector<BenchTable> tables = open_tables(*clients.front(), workload, run.get_spec());
  std::vector<std::vector<float>> gradients;
  gradients.reserve(tables.size());
  for (const BenchTable& table : tables)
    gradients.emplace_back(table.get_value_count(table.plan.get_table().get_pushed_row_count()));
  std::deque<Worker> workers;
  for (size_t index = 0; index < clients.size(); ++index)
    workers.emplace_back(options.workers[index], *std::move(clients[index]), tables, gradients, run);
  run_workers(workers, io_thread->get_loop(), run, is_restart);
  while (!workers.empty()) workers.pop_back();  // Closing rank 0 of a session waits for its other ranks.
}

}  // namespace chainps::bench
