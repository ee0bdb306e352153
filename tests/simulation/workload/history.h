#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "chainps/client_options.h"
#include "wire/sections.h"

// What the workers sent and received. The checkers see nothing else of a session.
namespace chainps::simulation {

struct Call;

/// Totally orders the starts and ends of calls.
using EventNumber = uint64_t;
using PushOrder = std::vector<const Call*>;

struct RowRead {
  const Call* pull = nullptr;
  PushOrder pushes;                      // In the order in which the server applied them.
  const Call* previewed_push = nullptr;  // The fused push, if it came last: the server may have applied it to a copy.
};

/// A row whose value encodes its complete history (workload/row_encoding.h).
struct TrackedRow {
  const TableRecord* table = nullptr;
  uint64_t id = 0;
  std::vector<const Call*> pushes;  // Push i writes column i. Null if a restore has undone it.
  std::vector<RowRead> reads;       // In the order of completion.
};

using TrackedRows = std::vector<TrackedRow*>;

/// One worker process.
struct WorkerRecord {
  std::string address;
  std::string name;  // Empty: anonymous.
  Atomicity atomicity = Atomicity::kPush;
  std::vector<const Call*> calls;
  WorkerId id{};  // Set once a call has ended.

  [[nodiscard]] const Call& get_open_call() const { return *calls.front(); }
  [[nodiscard]] bool shares_name_with(const WorkerRecord& other) const {
    return this != &other && !name.empty() && name == other.name;
  }
};

enum class CallKind : uint8_t { kOpen, kTableRequest, kPush, kPull, kFlush, kSync, kClose, kVerify };

struct Call {
  const WorkerRecord* worker = nullptr;
  CallKind kind{};
  EventNumber start_event = 0;
  TimePoint start_time;
  EventNumber end_event = UINT64_MAX;
  TimePoint end_time = TimePoint::max();
  std::optional<Status> status;  // Empty until the call completes.
  uint64_t step = 0;             // kPush: its step. kOpen: the last committed step that it reported.
  TrackedRows rows;
  bool uses_scratch_table = false;
  const Call* fused_push = nullptr;  // Of the pull of a push_pull.

  [[nodiscard]] bool has_status(StatusCode code) const { return status && status->code == code; }
  [[nodiscard]] bool is_successful() const { return has_status(StatusCode::kOk); }
  [[nodiscard]] bool succeeded_before(const Call& other) const {
    return is_successful() && end_event < other.start_event;
  }
};

/// A table name that one worker process creates and drops, one call at a time.
struct PrivateTable {
  const Call* last_change = nullptr;
  std::optional<TableRecord> record;  // After `last_change`, if that has succeeded.
};

struct ChurnWrite {
  const Call* push = nullptr;  // It also writes tracked rows, which tell whether it was applied.
  SectionKind kind{};
  float value = 0;  // The assigned value or the gradient.
};

/// A row of the table of workload/churn.h. Only one process writes it, so its writes have a known order.
struct ChurnRow {
  uint64_t id = 0;
  std::vector<ChurnWrite> writes;
};

struct SharedWrite {
  const Call* push = nullptr;  // As for ChurnWrite.
  SectionKind kind{};
};

/// A row of the table of workload/shared_rows.h. Write i sets bit i of its value, unless it is a deletion.
struct SharedRow {
  uint64_t id = 0;
  size_t max_write_count = 0;
  std::vector<SharedWrite> writes;
};

struct Alteration {
  const Call* call = nullptr;
  DefinitionVersion version = 0;  // That the call has returned.
};

struct History {
  std::deque<WorkerRecord> workers;
  std::deque<Call> calls;
  std::deque<TrackedRow> rows;
  EventNumber last_event = 0;
  uint64_t initial_step = 0;  // The last step of a worker name that has never pushed.
  std::map<WorkerId, uint64_t> restored_steps;
  size_t replaced_worker_count = 0;  // The processes in the histories of replaced clusters.
  bool had_forgotten_worker = false;
  bool had_full_server = false;
  bool has_lost_range = false;
  /// By the address of a process: the last event before it first received a map with a lost range.
  std::map<std::string, EventNumber> loss_notice_events;
  /// By anonymous worker: the last event before a server that it was disconnected from first reported it as expired.
  std::map<WorkerId, EventNumber> expiry_events;
  std::map<std::string, PrivateTable> private_tables;  // By name.
  std::optional<TableRecord> churn_table;              // The first version that a worker has received.
  std::deque<ChurnRow> churn_rows;
  std::deque<Alteration> alterations;
  std::optional<TableRecord> shared_table;
  std::vector<SharedRow> shared_rows;
  /// Reads every row after all other calls have ended, so it is each row's last read. Null if a range is unavailable.
  const Call* final_pull = nullptr;
};

/// Whether the final pull has `push`, which must have tracked rows.
bool was_push_applied(const Call& push);

std::string describe_call(const Call& call);
std::string describe_row(const TrackedRow& row);

}  // namespace chainps::simulation
