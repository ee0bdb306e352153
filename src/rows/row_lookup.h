#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "rows/row_table.h"

namespace chainps {

/// Finds the rows of a batch of ids, which may belong to different tables.
///
/// A lookup is two dependent cache misses, the bucket and the record. Each is issued for the whole batch in a loop
/// that does not branch on the loaded data, so that no misprediction keeps the misses from overlapping.
class RowLookup {
 public:
  static constexpr size_t kCapacity = 64;

  [[nodiscard]] size_t get_free_count() const { return kCapacity - count_; }
  /// Adds at most get_free_count() ids. The first `accessed_bytes` of their records will be prefetched.
  /// `table` must not change before find_rows().
  void add_ids(const RowTable& table, std::span<const uint64_t> ids, size_t accessed_bytes);
  /// Returns the row, or null, of each added id, and empties the batch. The next call overwrites the result.
  std::span<float*> find_rows();

 private:
  /// A set of indexes into the batch.
  using IndexMask = uint64_t;

  struct Probe {
    const RowTable* table;
    const IndexBucket* bucket;
    uint64_t id;
    uint32_t low_position;  // The low bits of the ring position.
    uint32_t prefetch_bytes;
  };

  /// Sets candidates_ from the current buckets of the `pending` probes, and returns those that must probe further.
  IndexMask match_buckets(IndexMask pending);

  size_t count_ = 0;
  IndexMask matched_ = 0;  // The probes that have a candidate.
  std::array<Probe, kCapacity> probes_;
  std::array<std::byte*, kCapacity> candidates_;  // The first record with the id's tag.
  std::array<float*, kCapacity> rows_;
};

}  // namespace chainps
