#pragma once

#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "bench/shared_run_state.h"
#include "os/process.h"

namespace chainps::bench {

struct WorkerPoolOptions {
  std::filesystem::path cluster_file;
  std::filesystem::path log_file;
  Shard shard;
  std::vector<int> cpus;
  bool is_cluster_local = false;
};

/// The worker processes of one shard. They end with the pool, or with this process. Thread-safe.
///
/// The sessions that faults may target, called victims, each have a process of their own, which has the victim's index.
class WorkerPool {
 public:
  WorkerPool(SharedRunState& run, WorkerPoolOptions options);
  ~WorkerPool();

  /// Returns when every worker has connected. Throws if a process exits first.
  void start_processes();
  /// Waits for the end of the run, and returns the errors of the workers.
  std::vector<std::string> join_processes();

  [[nodiscard]] const std::vector<uint32_t>& get_workers() const { return workers_; }
  [[nodiscard]] std::vector<ProcessId> list_processes() const;

  [[nodiscard]] size_t get_victim_count() const { return victim_count_; }
  [[nodiscard]] const std::vector<uint32_t>& get_victim_workers(size_t victim_index) const {
    return processes_[victim_index].workers;
  }
  [[nodiscard]] bool is_pushing(size_t victim_index) const;
  void kill_process(size_t process_index);
  void start_process(size_t process_index);

 private:
  struct Process {
    std::vector<uint32_t> workers;
    ProcessId id;
    bool is_killed = false;
  };

  [[nodiscard]] size_t count_shared_processes(size_t session_count) const;

  SharedRunState& run_;
  WorkerPoolOptions options_;
  std::vector<uint32_t> workers_;
  size_t victim_count_ = 0;
  mutable std::mutex mutex_;
  std::vector<Process> processes_;
};

}  // namespace chainps::bench
