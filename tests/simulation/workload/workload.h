#pragma once

#include <deque>

#include "cluster/checkpoint_files.h"
#include "workload/worker.h"

namespace chainps::simulation {

struct WorkloadOptions {
  uint32_t worker_count = 3;
  uint32_t initial_row_count = 60;
  uint32_t active_row_count = 12;  // The rows that pushes contend for. A row without a free column is replaced.
  uint32_t max_rows_per_call = 4;
  uint32_t max_pending_call_count = 3;  // Per worker.
  uint32_t new_row_percent = 10;
  uint32_t max_scratch_dim = 9;
  Duration max_call_interval = 100ms;
  /// Bit i enables element i of list_operations(). The default omits private tables, whose frequent drops end
  /// checkpoints, and transforms, whose wide rows fill the replay logs that scenarios rely on.
  uint64_t operation_mask = (1 << 12) - 1;
  bool coalesce = true;
  Atomicity atomicity = Atomicity::kPush;
  bool bfloat16 = false;
  bool merge_pushes = false;
  bool group_ranges = false;  // Many scenarios stall the connection to one range, which a group would share.

  [[nodiscard]] std::string get_table_name(size_t index) const {
    return (merge_pushes ? "sgd" : "table") + std::to_string(index);
  }
};

/// The workers, the tables and rows that they share, and their history.
class Workload {
 public:
  Workload(VirtualNetwork& network, std::vector<std::string> manager_addresses, const WorkloadOptions& options);

  [[nodiscard]] const WorkloadOptions& get_options() const { return options_; }
  History& get_history() { return history_; }
  Random& get_random() { return network_.get_scheduler().get_random(); }
  std::vector<Worker*> list_live_workers();

  /// An empty `name` starts an anonymous worker.
  Worker& start_worker(const std::string& name);
  /// Makes `worker` start random operations, from when its session is open until stop_training().
  void start_training(Worker& worker);
  /// Makes every training worker start an operation now, so that a fault meets requests in flight.
  void start_burst();
  void stop_training() { training_workers_.clear(); }

  /// Starts a new history with the tables, rows and steps of a checkpoint. Workers must have no pending call. They keep
  /// running, but belong to the replaced cluster, and may only make calls that the history does not record.
  void restore_history(const Manifest& manifest, const SavedRows& saved_rows);

  /// Once the call succeeds, all workers use the table. A response that contradicts an earlier one is a Violation.
  const Call& create_table(Worker& worker, const TableSpec& spec);
  [[nodiscard]] const std::vector<const TableRecord*>& get_tracked_tables() const { return tracked_tables_; }
  /// The latest untracked table, which may have been dropped, or null.
  [[nodiscard]] const TableRecord* get_scratch_table() const { return scratch_table_; }

  /// Returns an unused row in `arc`, of a random tracked table.
  TrackedRow* create_row(const Arc& arc = {});
  TrackedRows draw_rows_to_push();
  TrackedRows draw_rows_to_pull();

 private:
  void record_table(const TableRecord& table);
  void schedule_operation(Worker& worker);
  void start_operation(Worker& worker);

  VirtualNetwork& network_;
  std::vector<std::string> manager_addresses_;
  WorkloadOptions options_;
  History history_;
  std::deque<TableRecord> tables_;
  std::vector<const TableRecord*> tracked_tables_;
  const TableRecord* scratch_table_ = nullptr;
  TrackedRows active_rows_;
  std::list<History> replaced_histories_;
  std::list<std::deque<TableRecord>> replaced_tables_;
  std::deque<Worker> workers_;  // Those of replaced clusters come first.
  std::vector<Worker*> training_workers_;
};

}  // namespace chainps::simulation
