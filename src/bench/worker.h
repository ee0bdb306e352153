#pragma once

#include <optional>
#include <span>
#include <vector>

#include "bench/bench_table.h"
#include "bench/expiry_checker.h"
#include "bench/read_checker.h"
#include "bench/shared_run_state.h"
#include "wire/transport.h"

namespace chainps::bench {

/// One trainer: pushes when a step is due, pulls the next step's rows once that is acknowledged, and checks them.
/// A late step is delayed, never skipped. Except for the constructor, it runs on its client's I/O thread, and it must
/// be stopped before it is destroyed.
class Worker {
 public:
  /// Resumes at the session's last step, and blocks for the first pull. `gradients` has one buffer of zeros per table,
  /// which the workers of a thread share.
  Worker(uint32_t index, Client client, std::span<const BenchTable> tables, std::span<std::vector<float>> gradients,
         SharedRunState& run);

  /// Begins with step `first_slot` of the schedule. `transport` is that of the I/O thread.
  void start(Transport& transport, TimePoint start_time, uint64_t first_slot);
  /// Counts a pending call as unanswered, and times it and the due steps that never began up to now. Idempotent.
  void stop();

  [[nodiscard]] uint32_t get_index() const { return index_; }
  /// Thread-safe.
  [[nodiscard]] bool is_stopped() const { return state_.phase == WorkerPhase::kStopped; }

 private:
  /// The next step's rows of one table.
  struct TableRows {
    const BenchTable& table;
    std::span<float> gradients;
    ReadChecker checker;
    TimePoint checker_start_time;  // Since which `checker` remembers rows.
    ExpiryChecker expiry_checker;
    std::vector<uint64_t> ids;  // Those of `updates`, then the probes of `expiry_checker`.
    std::vector<float> values;
    std::vector<RowUpdate> updates;  // The new ids come last.
    // The step that is being pushed. A fused call needs the rows of two steps at once.
    std::vector<uint64_t> pushed_ids;
    std::vector<RowUpdate> pushed_updates;
  };

  void generate_rows(uint64_t step);
  void check_rows();
  void schedule_push();
  void schedule_call(CallKind kind, TimePoint due_time, TimePoint start_time);
  void start_call();
  Status submit_call();
  void finish_call(const Status& status);
  void count_push();
  void schedule_pull();
  void record_sample(CallKind kind, TimePoint due_time, Duration duration = {});
  [[nodiscard]] TimePoint get_due_time(uint64_t slot) const;

  uint32_t index_;
  SharedRunState& run_;
  const Workload& workload_;
  WorkerState& state_;
  std::vector<TableRows> rows_;
  std::vector<TablePull> pulls_;
  std::vector<TablePush> pushes_;

  std::optional<Timer> timer_;
  TimePoint start_time_;
  uint64_t step_ = 0;
  uint64_t slot_ = 0;
  uint64_t slot_count_;
  CallKind call_kind_ = CallKind::kPush;  // Of the scheduled or pending call.
  TimePoint call_due_time_;
  TimePoint call_start_time_;
  bool is_call_pending_ = false;
  ClientCounters recorded_totals_;

  Client client_;  // Destroyed first, since closing it completes a pending call.
};

}  // namespace chainps::bench
