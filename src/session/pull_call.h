#pragma once

#include <boost/container/flat_map.hpp>

#include <span>
#include <vector>

#include "session/range_call.h"
#include "session/row_partition.h"

namespace chainps {

/// One table's share of a pull.
struct PullPart {
  const TableRecord* table = nullptr;
  std::span<const uint64_t> ids;
  std::span<float> output;  // One row per id. The last row may be incomplete.
  SectionKind kind = SectionKind::kRead;
};

struct PullPlan {
  RowPartition partition;
  std::vector<std::span<float>> outputs;  // One per part.
};

/// The result refers only to the outputs. May run on any thread, and `ranges` may be outdated.
PullPlan plan_pull(const RangeIndex& ranges, std::span<const PullPart> parts);

/// Requests the rows of a plan, a bounded number of bytes at a time, and copies each reply to the outputs.
class PullCall final : public RangeCall {
 public:
  PullCall(Router& router, Completion completion, PullPlan plan)
      : RangeCall(router, std::move(completion)), plan_(std::move(plan)) {}

  /// Before start(): appends the ids to the `fragments` of a push, on each range where both fit one request.
  void fuse_reads(std::span<Buffer> fragments);
  /// Before start(): takes the rows, if any, from the acknowledgement of a fragment. start() requests the remainder.
  void handle_fused_reply(const Reply& reply);

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;
  /// Returns null if the plan has no fragment with exactly this arc.
  [[nodiscard]] const RowPartition::Fragment* find_fragment(const Arc& arc) const;
  /// Copies the `values` of the rows in `arc`, from `first_row` on, to the outputs. Returns the number of rows.
  size_t copy_rows(size_t first_row, const Arc& arc, std::span<const std::byte> values);

  struct FusedRead {
    size_t first_row = 0;
    size_t value_bytes = 0;
    bool is_answered = false;
  };

  PullPlan plan_;
  boost::container::flat_map<Arc, FusedRead> fused_reads_;
  size_t next_fragment_ = 0;
  size_t next_row_ = 0;
  size_t requested_bytes_ = 0;  // The ids and values of the unanswered requests.
};

}  // namespace chainps
