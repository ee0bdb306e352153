#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "bench/table_plan.h"

namespace chainps::bench {

struct WorkerStep {
  uint32_t worker = 0;
  uint64_t step = 0;
};

/// Counts of rows. A row whose total is right but whose checksum is wrong counts in both.
struct RowViolations {
  uint64_t lost_count = 0;
  uint64_t duplicated_count = 0;
};

/// Compares the rows of one table with the updates that they should have received. It takes 8 bytes per row.
class UpdateChecker {
 public:
  /// Expects the prefill and each worker's steps from 1 to its entry of `last_steps`. Regenerates them on all cores.
  UpdateChecker(const TablePlan& plan, std::span<const WorkerStep> last_steps);

  /// Makes needs_row() true for the rows of `push`, even if it is not expected.
  void watch_rows(WorkerStep push);
  /// False for a row that no push has touched.
  [[nodiscard]] bool needs_row(uint32_t row) const {
    return expected_fingerprints_[row] != 0 || watched_rows_.contains(row);
  }
  /// `words` is as for TablePlan::decode_fingerprint(). Thread-safe.
  void observe_row(uint32_t row, const float* words);

  /// Removes the mismatches that equal the updates of `push`, and returns whether there were any.
  bool reconcile_partial_push(WorkerStep push, bool is_expected);
  /// Excuses what expiry explains: any row may lack its prefill, and one that is not `is_retained` any updates.
  void reconcile_expiry(const std::vector<bool>& is_retained);
  [[nodiscard]] RowViolations count_violations() const;

 private:
  void add_steps(std::span<const WorkerStep> last_steps, size_t first_step, size_t stride);

  const TablePlan& plan_;
  /// From calloc(), so that untouched pages cost nothing.
  std::unique_ptr<Fingerprint[], void (*)(void*)> expected_fingerprints_;
  std::unordered_set<uint32_t> watched_rows_;
  std::mutex mutex_;
  std::unordered_map<uint32_t, Fingerprint> deficits_;  // By mismatched row: expected minus observed.
};

}  // namespace chainps::bench
