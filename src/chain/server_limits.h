#pragma once

#include <cstddef>

#include "base/ids.h"
#include "base/time.h"
#include "base/units.h"

namespace chainps {

/// The byte limits and delays of one server thread. Tests shrink them to reach rare branches. The bound on a server's
/// memory comes from its MemoryAccount, whose budgets these limits can only lower.
struct ServerLimits {
  /// Per range and RequestClass: the entries that await the tail's acknowledgement. More would only add latency.
  size_t retained_bytes = 64 * kMiB;
  /// Per server: caps the spare memory that the MemoryAccount divides.
  size_t max_spare_bytes = SIZE_MAX;
  /// Per server: caps the share of large pushes. A few keep it busy, and more would only take memory.
  size_t max_staging_budget_bytes = 1 * kGiB;
  /// Per range: caps the limit that DiskAdmission derives from the free disk space.
  size_t pending_push_bytes = SIZE_MAX;
  /// Per thread: these cap the budgets of the two kinds of log.
  size_t joiner_log_bytes = SIZE_MAX;
  size_t replay_log_bytes = 512 * kMiB;
  /// How long after an eviction the rows are not copied, because the former member may return. A range with a sole
  /// member waits a quarter of it.
  Duration copy_delay = 1250ms;
  /// A member keeps a request of this size that it relays upstream, so that its body need not come back.
  size_t min_cached_request_bytes = kKiB;
  /// Per connection: beyond it, pulls are answered with RETRY.
  size_t client_queue_bytes = 32 * kMiB;
  /// Per joiner, shared by its streams: row bytes in flight. Log entries wait behind at most this much.
  size_t copy_window_bytes = 3 * kMiB;
  /// Per thread: once one loop iteration has encoded this much of tables and sessions, further copies start in a later
  /// one.
  size_t stream_start_bytes = 512 * kKiB;
  /// How long a joiner waits for memory, which the end of another copy may release, before it abandons its copy.
  Duration copy_memory_timeout = 1s;
  /// Per range: the fragments that one loop iteration applies upstream of the tail, so that a backlog delays no
  /// heartbeat.
  size_t apply_step_bytes = kMiB;
  /// Per thread: one loop iteration applies and reads this many rows, and those of one more entry.
  size_t apply_step_row_count = size_t{1} << 16;
  /// Per thread: one loop iteration examines about this many records for expiry, and at least one partition.
  size_t sweep_step_record_count = 4096;
  /// The row bytes that a snapshot appends to its file between two syncs.
  size_t snapshot_step_bytes = kMiB;
  /// Per range: a replica's file is compacted once it is this much larger than twice its snapshot.
  size_t compaction_slack_bytes = 16 * kMiB;
  /// How long a tail batches acknowledgements. They only release memory upstream; no client waits for them.
  Duration acknowledge_delay = 1ms;
  /// How long a head collects fragments to merge. Zero: until the end of the loop iteration.
  Duration merge_delay{};
  /// Per range: the records of disconnected anonymous workers. Those beyond it expire after session_expiry_delay.
  size_t disconnected_session_count = 4096;
  Duration session_expiry_delay = 30s;
  /// The index before a new cluster's first entry.
  LogIndex initial_index{};
};

}  // namespace chainps
