#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "rows/row_prefetcher.h"
#include "rows/row_table.h"

namespace chainps {

/// What a caller reads along with the rows: `stride` bytes for each.
struct RowValues {
  const std::byte* data = nullptr;
  uint32_t stride = 0;
};

/// Finds the rows of a batch of ids, which may belong to different tables.
///
/// A lookup is a chain of dependent cache misses: the table, its directory, the bucket and the record. Each of the
/// first three is issued for the whole batch in a loop that does not branch on the loaded data, so that the misses
/// overlap. The records would not all fit the cache, so they load while the caller processes earlier ones.
class RowLookup {
 public:
  static constexpr size_t kCapacity = 1024;
  static constexpr size_t kMaxRunCount = 64;
  static constexpr size_t kMaxSliceRowCount = RowStore::kMaxBatchSize;

  [[nodiscard]] size_t get_free_count() const { return run_count_ < kMaxRunCount ? kCapacity - count_ : 0; }
  /// Adds a run of 1 to get_free_count() ids. The caller will access at most the first `accessed_bytes` of each record.
  void add_run(const RowTable& table, std::span<const uint64_t> ids, size_t accessed_bytes, RowValues values = {});

  /// Calls `visitor(run_index, first_index, found)` with consecutive slices of each run, and empties the batch.
  /// `found.ids` starts at `first_index` of its run. The visitor may change the tables. A row that it creates
  /// may be null in later slices.
  template <class Visitor>
  void visit_slices(const Visitor& visitor) {
    RowPrefetcher prefetcher({prefetch_runs_.data(), run_count_}, candidates_.data());
    find_candidates(prefetcher);
    for (size_t run_index = 0; run_index < run_count_; ++run_index) {
      const Run& run = runs_[run_index];
      for (size_t first_index = 0; first_index < run.id_count; first_index += run.slice_row_count) {
        const size_t id_count = std::min(run.slice_row_count, run.id_count - first_index);
        confirm_slice(run, first_index, id_count, prefetcher);
        visitor(run_index, first_index,
                FoundRows{{run.ids + first_index, id_count}, {rows_.data(), id_count}, &prefetcher});
      }
    }
    count_ = run_count_ = 0;
  }

 private:
  struct Run {
    const RowTable* table;
    const uint64_t* ids;
    size_t id_count;
    size_t offset;  // Of its first id in the batch.
    size_t slice_row_count;
    uint64_t layout_version;  // Of the store, when its candidates were found.
  };
  struct Probe {
    uint16_t index;  // In the batch.
    uint16_t run_index;
  };

  void find_home_buckets();
  /// Sets the candidate of `index` from its current bucket, and returns whether the next bucket must be probed.
  bool match_bucket(size_t index);
  void find_candidates(RowPrefetcher& prefetcher);
  /// Sets the first `id_count` elements of rows_.
  void confirm_slice(const Run& run, size_t first_index, size_t id_count, RowPrefetcher& prefetcher);

  size_t count_ = 0;
  size_t run_count_ = 0;
  std::array<Run, kMaxRunCount> runs_;
  std::array<RowPrefetcher::Run, kMaxRunCount> prefetch_runs_;
  std::array<float*, kMaxSliceRowCount> rows_;
  std::array<const IndexBucket*, kCapacity> buckets_;
  std::array<uint32_t, kCapacity> low_positions_;  // The low bits of the ring positions.
  std::array<std::byte*, kCapacity> candidates_;   // The first record with the id's tag, or a placeholder.
};

}  // namespace chainps
