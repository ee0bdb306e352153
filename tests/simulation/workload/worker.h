#pragma once

#include <list>

#include "runtime/virtual_process.h"
#include "session/replica_verifier.h"
#include "session/session.h"
#include "workload/history.h"

namespace chainps::simulation {

/// Rows outside the history. They add other optimizers, assignments and table drops, and are checked only by comparing
/// replicas.
struct ScratchRows {
  const TableRecord* table = nullptr;
  SectionKind kind = SectionKind::kGradients;
  std::vector<uint64_t> ids;
  std::optional<float> value;  // Of every element. By default they are random.
};

/// A process with a production Session. Each method starts a call, and returns its record in the history.
class Worker : public VirtualProcess {
 public:
  using TableHandler = std::function<void(const TableRecord&)>;

  /// Starts to open the session. Make other calls only after is_open() has become true.
  Worker(VirtualNetwork& network, History& history, const SessionOptions& options, bool uses_bfloat16);

  [[nodiscard]] const WorkerRecord& get_record() const { return record_; }
  /// For calls that the history does not record.
  Session& get_session() { return session_; }
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] size_t get_pending_call_count() const { return pending_call_count_; }

  /// `handle_table` receives each table of a successful response.
  const Call& request_tables(TableAction action, const TableSpec& spec, const TableHandler& handle_table,
                             const TableAlteration& alteration = {});
  /// `rows` must be distinct, and each must have a free column.
  const Call& push(const TrackedRows& rows, const ScratchRows& scratch_rows = {});
  const Call& pull(const TrackedRows& rows);
  /// Returns the pull.
  const Call& push_pull(const TrackedRows& pushed_rows, const TrackedRows& pulled_rows);
  const Call& flush();
  const Call& sync();
  const Call& close();
  /// Throws a Violation if the verifier reports a difference.
  const Call& verify_replicas();

 private:
  std::vector<Buffer> prepare_push(Call& call, const ScratchRows& scratch_rows);
  /// The completion records the rows that the pull has read.
  std::pair<PullPlan, Completion> prepare_pull(Call& call);
  Call& start_call(CallKind kind, const TrackedRows& rows = {});
  Completion make_completion(Call& call);
  void complete_call(Call& call, const Status& status);

  Scheduler& scheduler_;
  History& history_;
  WorkerRecord& record_;
  std::vector<std::string> manager_addresses_;
  bool uses_bfloat16_;
  bool uses_all_threads_;  // Like a worker with large calls, whose gateways can change within an epoch.
  bool is_open_ = false;
  size_t pending_call_count_ = 0;
  uint64_t last_step_ = 0;
  Session session_;
  std::list<ReplicaVerifier> verifiers_;
};

}  // namespace chainps::simulation
