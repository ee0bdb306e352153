#pragma once

#include <memory>
#include <vector>

#include "session/pull_call.h"
#include "session/push_builder.h"
#include "session/training_recorder.h"
#include "shared_session/messages.h"
#include "shared_session/segment.h"

// Combines the pulls or pushes of several ranks into one.
namespace chainps {

/// A request that the host has received.
struct RankCall {
  uint32_t rank = 0;
  RankRequest request;
  std::shared_ptr<Segment> segment;  // Null without rows.
  std::vector<SharedRows> rows;      // Parallel to `request.parts`.
};
using RankCalls = std::vector<std::shared_ptr<RankCall>>;

struct MergeOptions {
  bool bfloat16 = false;       // See ClientOptions::bfloat16.
  ThreadPool* pool = nullptr;  // For large calls.
  TrainingRecorder* recorder = nullptr;
};

/// Returns the fragments of one push with the rows of all `calls`. The gradients of an id are summed in the order of
/// `calls`, and of assigned values the last is used. Throws kInvalidArgument if the ranks disagree about a table.
std::vector<Buffer> build_merged_push(const RangeIndex& ranges, const RankCalls& calls, const MergeOptions& options);

ScaledParts list_scaled_parts(const RankCalls& calls);

/// One pull of the union of the ids of several calls.
class MergedPull {
 public:
  MergedPull(RankCalls calls, const MergeOptions& options);

  [[nodiscard]] const RankCalls& get_calls() const { return calls_; }
  /// The result writes to this object, or to the calls' segments.
  [[nodiscard]] PullPlan make_plan(const RangeIndex& ranges) const;
  /// Call it once the pull has succeeded.
  void copy_rows_to_ranks() const;

 private:
  RankCalls calls_;
  PullPlanOptions options_;
  std::vector<PullPart> parts_;
  std::vector<Buffer> buffers_;
  std::vector<std::pair<std::span<const float>, std::span<float>>> copies_;  // Each has its source first.
};

}  // namespace chainps
