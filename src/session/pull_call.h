#pragma once

#include <boost/container/flat_map.hpp>

#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "session/bulk_transfer.h"
#include "session/pull_order.h"
#include "session/range_call.h"
#include "session/row_partition.h"

namespace chainps {

/// One table's share of a pull.
struct PullPart {
  const TableRecord* table = nullptr;
  std::span<const uint64_t> ids;
  std::span<float> output;  // One row per id. The last row may be incomplete.
  SectionKind kind = SectionKind::kRead;
  std::span<Bfloat16> bfloat16_output = {};  // If not empty, it replaces `output`.
};

struct PullPlanOptions {
  /// See ClientOptions::bfloat16. Without it, rows travel as bfloat16 only if all outputs have that type.
  bool rounds_rows = false;
  /// For a large pull: plans it, and copies its replies. It must outlive the call.
  ThreadPool* pool = nullptr;
};

struct PullPlan {
  RowPartition partition;
  std::vector<PullPart> parts;     // Without tables and ids.
  std::vector<RowSlice> requests;  // The ranges take turns, so that any window of them loads all servers.
  bool has_bfloat16_replies = false;
  ThreadPool* pool = nullptr;
  bool is_blocking = false;  // Its thread begins no other call until it has completed.
};

/// The result refers only to the outputs. May run on any thread, and `ranges` may be outdated.
PullPlan plan_pull(const RangeIndex& ranges, std::span<const PullPart> parts, const PullPlanOptions& options = {});

/// Requests the rows of a plan, a bounded number of bytes at a time, and copies each reply to the outputs.
///
/// With a pool, the copies are complete only once the call is destroyed. Session does that before it reports an
/// outcome.
class PullCall final : public RangeCall {
 public:
  PullCall(Router& router, Completion completion, PullOrder& order, PullPlan plan);

  /// Before start(): appends the ids to the `fragments` of a push, on each range where both fit one request.
  void fuse_reads(std::span<Buffer> fragments);
  /// Before start(): takes the rows, if any, from the acknowledgement of a fragment. start() requests the remainder.
  void handle_fused_reply(const Reply& reply);

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;
  bool try_complete() override;
  [[nodiscard]] Buffer build_request(const RowSlice& slice) const;
  /// Returns null if the plan has no range with exactly this arc.
  [[nodiscard]] const RowSlice* find_range(const Arc& arc) const;
  /// Copies the `values` of those rows of `slice` that are in `arc` to the outputs.
  void copy_rows(RowSlice slice, const Arc& arc, const std::byte* values) const;
  /// `slice` has rows of one part. Returns the end of their values.
  const std::byte* copy_part_rows(const RowSlice& slice, const std::byte* values) const;

  struct FusedRead {
    size_t value_bytes = 0;
    bool is_answered = false;
  };

  PullPlan plan_;
  PullOrder::Entry order_entry_;
  bool is_started_ = false;
  bool has_waited_ = false;  // For an earlier pull.
  boost::container::flat_map<Arc, FusedRead> fused_reads_;
  size_t next_request_ = 0;
  size_t requested_bytes_ = 0;  // The values of the unanswered requests.
  std::optional<BulkTransfer> bulk_transfer_;
  std::optional<TaskGroup> copies_{plan_.pool};  // They write disjoint rows, and use plan_.
};

}  // namespace chainps
