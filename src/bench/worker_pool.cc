#include "bench/worker_pool.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "base/units.h"
#include "bench/waiting.h"
#include "bench/worker_process.h"

namespace chainps::bench {
namespace {

constexpr Duration kExitTimeout = 30s;
constexpr Duration kConnectTimeout = 10min;

size_t count_victims(const Workload& workload) {
  size_t count = 0;
  bool has_random_victim = false;
  for (const Fault& fault : workload.faults) {
    if (fault.target != FaultTarget::kWorkers) continue;
    // Faults that wait for repair never overlap, so they share one victim.
    if (!fault.waits_for_repair || !std::exchange(has_random_victim, true)) count += fault.count;
  }
  return count;
}

}  // namespace

WorkerPool::WorkerPool(SharedRunState& run, WorkerPoolOptions options) : run_(run), options_(std::move(options)) {
  const Workload& workload = run.get_workload();
  const Shard shard = options_.shard;
  std::vector<uint32_t> sessions;
  for (uint32_t session = shard.index; session < workload.get_session_count(); session += shard.count)
    sessions.push_back(session);
  victim_count_ = shard.index == 0 ? std::min(count_victims(workload), sessions.size()) : 0;
  const size_t shared_count = count_shared_processes(sessions.size() - victim_count_);
  processes_.resize(victim_count_ + shared_count);
  // Interleaving spreads the due times of each process over the step interval.
  for (size_t index = 0; index < sessions.size(); ++index) {
    Process& process = processes_[index < victim_count_ ? index : victim_count_ + index % shared_count];
    for (uint32_t rank = 0; rank < workload.ranks_per_session; ++rank)
      process.workers.push_back(workers_.emplace_back(sessions[index] * workload.ranks_per_session + rank));
  }
}

WorkerPool::~WorkerPool() {
  for (const Process& process : processes_) send_signal(process.id, SIGKILL);
  for (const Process& process : processes_) wait_for_exit(process.id);
}

size_t WorkerPool::count_shared_processes(size_t session_count) const {
  const Workload& workload = run_.get_workload();
  const auto divide_sessions = [&](size_t per_process) { return round_up(session_count, per_process) / per_process; };
  const size_t rank_count = workload.ranks_per_session;
  if (workload.workers_per_process > 0)
    return divide_sessions(round_up(size_t{workload.workers_per_process}, rank_count) / rank_count);
  // Half of the descriptors are left for reconnecting.
  const size_t connection_count = workload.range_count + 2 * rank_count - 1;
  const size_t max_per_process = std::max<size_t>(1, sysconf(_SC_OPEN_MAX) / 2 / connection_count);
  // On one machine, a server pays for waking an idle worker thread, so few busy ones distort the result least.
  // Aligned workers, however, would mostly measure how they wait for each other in their process.
  const size_t cores_per_local_process = workload.is_aligned ? 2 : 4;
  const size_t preferred_count = options_.cpus.size() / (options_.is_cluster_local ? cores_per_local_process : 1);
  return std::clamp(preferred_count, divide_sessions(max_per_process), session_count);
}

void WorkerPool::start_processes() {
  for (size_t index = 0; index < processes_.size(); ++index) start_process(index);
  for (const Process& process : processes_) {
    const auto is_ready = [&] { return run_.get_worker(process.workers.back()).phase == WorkerPhase::kReady; };
    wait_until([&] { return is_ready() || !is_running(process.id); }, kConnectTimeout);
    if (is_ready()) continue;
    const std::string log = read_file(options_.log_file);
    throw_error(StatusCode::kUnavailable, "a worker process did not start: {}", log.substr(0, log.find('\n')));
  }
}

void WorkerPool::start_process(size_t process_index) {
  const std::scoped_lock lock(mutex_);
  Process& process = processes_[process_index];
  ProcessSpec spec{.arguments = {std::filesystem::read_symlink("/proc/self/exe"), kWorkerCommand, options_.cluster_file,
                                 run_.get_path()},
                   .log_file = options_.log_file,
                   .cpus = options_.cpus};
  for (const uint32_t worker : process.workers) spec.arguments.push_back(std::to_string(worker));
  wait_for_exit(process.id);  // The shared state allows one writer.
  process.id = spawn_process(spec, ProcessLifetime::kEndsWithCaller);
  process.is_killed = false;
}

void WorkerPool::kill_process(size_t process_index) {
  const std::scoped_lock lock(mutex_);
  send_signal(processes_[process_index].id, SIGKILL);
  processes_[process_index].is_killed = true;
}

bool WorkerPool::is_pushing(size_t victim_index) const {
  const auto& counters = run_.get_worker(get_victim_workers(victim_index).front()).counters;
  return counters.submitted_step > counters.acknowledged_step;
}

std::vector<ProcessId> WorkerPool::list_processes() const {
  const std::scoped_lock lock(mutex_);
  std::vector<ProcessId> ids(processes_.size());
  std::ranges::transform(processes_, ids.begin(), &Process::id);
  return ids;
}

std::vector<std::string> WorkerPool::join_processes() {
  const std::scoped_lock lock(mutex_);
  const TimePoint deadline = get_current_time() + kExitTimeout;
  std::vector<std::string> errors;
  for (const Process& process : processes_) {
    // Closing a session blocks while it has an unanswered push.
    const auto is_blocked = [&](uint32_t worker) { return run_.get_worker(worker).counters.unanswered_count > 0; };
    const auto is_stopped = [&](uint32_t worker) { return run_.get_worker(worker).phase == WorkerPhase::kStopped; };
    const auto is_finished = [&] {
      return !is_running(process.id) ||
             (std::ranges::any_of(process.workers, is_blocked) && std::ranges::all_of(process.workers, is_stopped));
    };
    wait_until(is_finished, deadline - get_current_time());
    send_signal(process.id, SIGKILL);
    for (const uint32_t worker : process.workers) {
      const bool is_missing = !is_stopped(worker) && !process.is_killed;
      const std::string_view error = is_missing ? "its process crashed or hangs" : run_.get_worker(worker).error.data();
      if (!error.empty()) errors.push_back(fmt::format("worker {}: {}", worker, error));
    }
  }
  return errors;
}

}  // namespace chainps::bench
