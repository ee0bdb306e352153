#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "ring/arc.h"
#include "wire/request.h"

// The bodies of kListRows, kListSessions and kBarrier, which change no state.
namespace chainps {

inline constexpr uint32_t kMaxListedIdCount = 8192;

/// Asks for the ids of rows in the order of their ring positions, which no deletion, failover or split changes.
struct ListRowsRequest {
  TableId table{};
  RingPosition first_position = 0;
  uint32_t max_id_count = 0;  // A server returns at most kMaxListedIdCount.
};

struct ListRowsReply {
  uint64_t row_count = 0;  // Of the table in this range, including expired rows that are not swept yet.
  std::optional<RingPosition> next_position;  // Nullopt after the last row.
  std::vector<uint64_t> ids;
};

inline constexpr uint32_t kTableBarrierVersion = 5;

/// The optional body of kBarrier, since kTableBarrierVersion. The reply then covers only the fragments for these tables
/// whose push may have been acknowledged.
struct BarrierRequest {
  std::vector<TableId> tables;  // Sorted.
};

struct WorkerStep {
  WorkerId worker{};
  uint64_t step = 0;
};

/// A named worker's record whose last recovery has fenced every range.
struct ResolvedSession {
  WorkerId worker{};
  Ballot ballot;
  Commit commit;
};

/// The sessions in which a language binding initializes tables and saves jobs count their steps from here.
inline constexpr uint64_t kFirstAuxiliaryStep = uint64_t{1} << 63;

/// Returns the key under which a range records assignments to `table`. No table has this id, since ids have 31 bits.
constexpr TableId make_assignment_key(TableId table) { return TableId{to_underlying(table) | uint32_t{1} << 31}; }

/// A push that a range has applied to a table. An assignment or transform has the `table` from make_assignment_key(),
/// and its sequence as `step`, because it need not advance the worker's step.
struct AnonymousPush {
  TableId table{};
  WorkerId worker{};
  uint64_t step = 0;
};

/// The sessions of which the range has a record. The step is 0 unless it knows a committed push.
struct ListSessionsReply {
  std::vector<WorkerStep> last_steps;
  std::vector<ResolvedSession> home_sessions;   // Of the workers whose home range this is.
  std::vector<AnonymousPush> anonymous_pushes;  // Also of sessions that have ended.
};

}  // namespace chainps
