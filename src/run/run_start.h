#pragma once

#include <functional>

#include "os/file.h"
#include "run/run_options.h"
#include "run/task_board.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Copies etcd's checkpoint catalog to the run directory if it differs from `saved_record`, which it then replaces.
/// Each attempt has a new etcd, because its hosts may differ.
void save_catalog(const RunOptions& options, const ClusterFile& cluster, std::string& saved_record);

/// Keeps other jobs out of the run directory, even after rank 0 has ended. Call it once rank 0 has configured the
/// cluster.
[[nodiscard]] FileDescriptor lock_run_for_task(const RunOptions& options);

/// What rank 0 does to start an attempt. The methods block and throw Error. Call them in this order.
class RunStart {
 public:
  /// Locks the run directory. `pause` separates two polls, and throws if the start must end.
  RunStart(const RunOptions& options, TaskBoard& board, std::function<void()> pause);

  /// Waits for all tasks, and writes the cluster file.
  RunPlan configure_cluster();
  void store_catalog() const;
  /// Invariant: no worker starts on another model than the one that the last attempt left, or, if the options allow
  /// that, its latest checkpoint. An empty model at step 0 would silently discard the run.
  void wait_for_model();

 private:
  /// Of the run directory. Each server's directory has a copy, which shows whether it is from the last start.
  struct RunRecord {
    ClusterId cluster_id{};    // The last on which workers have started, or 0.
    uint64_t start_count = 0;  // Of the workers.
  };

  void wait_for_tasks() const;
  /// Returns the sum of TaskRecord::read_bytes. Throws if a task has failed.
  uint64_t check_tasks() const;  // NOLINT(modernize-use-nodiscard)
  /// Returns kDataLoss once it is known that the servers lack the model.
  [[nodiscard]] Status check_model(const StatusResponse& status) const;
  /// Invariant: kDataLoss permits a rollback, so it is the servers' statement about their files. Any other stall throws
  /// kTimeout.
  [[nodiscard]] Status wait_until_serving(StatusResponse& status) const;
  /// Throws kDataLoss with `reason` unless the run may replace a lost model.
  void check_rollback(const std::string& reason, bool may_accept_data_loss) const;
  /// Restores the newest checkpoint that verifies, or an empty model if no worker has started yet.
  void replace_model(const std::string& reason) const;
  /// Returns false if no server of the map has crashed.
  [[nodiscard]] bool remove_crashed_servers(const StatusResponse& status) const;
  void write_record() const;

  const RunOptions& options_;
  TaskBoard& board_;
  std::function<void()> pause_;
  FileDescriptor lock_;
  RunRecord record_;
  Status directory_status_;  // kDataLoss if no server's directory is from the last start.
  ClusterFile cluster_;
};

}  // namespace chainps
