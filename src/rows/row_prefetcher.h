#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "rows/prefetch.h"

namespace chainps {

/// A cursor that runs ahead of a loop over rows, and loads their records and the request's values for them.
///
/// The loop advances it once per row. A burst of prefetches would stall until most of them have completed, and the
/// arithmetic would then leave the memory idle, which takes twice the time. See journal/large-requests.md.
class RowPrefetcher {
 public:
  /// Consecutive rows of equal size.
  struct Run {
    const std::byte* values;
    uint32_t row_count;  // At least 1.
    uint32_t value_stride;
    uint32_t record_bytes;  // These two are the prefixes to load.
    uint32_t value_bytes;
  };

  /// `records` has one address for each row of `runs`.
  RowPrefetcher(std::span<const Run> runs, std::byte* const* records) : runs_(runs), records_(records) {}

  /// Does nothing after the last row.
  [[gnu::always_inline]] void prefetch_next_row() {
    if (run_.row_count == 0) {
      if (runs_.empty()) return;
      run_ = runs_.front();
      runs_ = runs_.subspan(1);
    }
    prefetch_bytes(records_[row_count_++], run_.record_bytes);
    for (size_t offset = 0; offset < run_.value_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(run_.values + offset);
    }
    run_.values += run_.value_stride;
    --run_.row_count;
  }

  /// The number of rows before the cursor.
  [[nodiscard]] size_t get_row_count() const { return row_count_; }

 private:
  Run run_{};  // The remainder of the current run.
  std::span<const Run> runs_;
  std::byte* const* records_;
  size_t row_count_ = 0;
};

}  // namespace chainps
