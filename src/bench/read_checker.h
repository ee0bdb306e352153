#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/table_plan.h"

namespace chainps::bench {

/// Counts of pulled rows.
struct ReadViolations {
  uint64_t stale_count = 0;     // The row lacks an update that was acknowledged to the same worker.
  uint64_t backward_count = 0;  // The row is older than in an earlier pull.
};

/// Checks one worker's pulls of one table against what it read and pushed before. It remembers the worker's own column
/// of recent rows in a direct-mapped cache, so its memory is proportional to one step.
class ReadChecker {
 public:
  explicit ReadChecker(const TablePlan& plan);

  /// `values` holds the pulled rows of `updates`. The worker must have `updates` acknowledged before its next pull.
  /// For a push_pull call, `fused_updates` is its push.
  ReadViolations check_pull(std::span<const RowUpdate> updates, std::span<const float> values,
                            std::span<const RowUpdate> fused_updates = {});
  /// In a table with ttl_s, call it before a remembered row can have expired.
  void forget_rows() { observations_.assign(observations_.size(), {}); }

 private:
  struct Observation {
    uint32_t row = 0;
    float value = 0;
    float min_increase = 0;
  };

  const TablePlan& plan_;
  std::vector<Observation> observations_;
};

}  // namespace chainps::bench
