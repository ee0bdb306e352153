#pragma once

#include <cstdint>
#include <vector>

#include "rows/row_table.h"

namespace chainps {

/// A uniform sample of a table's stored records of one kind, from which a head decides on max_row_count.
///
/// Invariant: a decision rests on a lower bound of the live records. The stored ones include expired records that await
/// their sweep, and neither those nor the write times are spread evenly over the partitions. An eviction cannot be
/// undone, but one that removes too few rows is followed by another.
class RankSample {
 public:
  /// `rows` must have a record of `kind`. `seed` selects the records.
  RankSample(const RowTable& rows, RecordKind kind, uint64_t seed);

  /// Exact unless the table needs a sweep.
  [[nodiscard]] double estimate_min_live_count() const;
  /// Returns the cutoff that leaves about `target_count` records. Where the sample is too coarse to leave `min_count`
  /// for certain, the cutoff leaves more, and is 0 if that is all.
  [[nodiscard]] WriteRank select_cutoff(uint64_t target_count, uint64_t min_count);

 private:
  /// Returns a lower bound of the records that `sampled_count` sampled ones stand for.
  [[nodiscard]] double estimate_min_count(size_t sampled_count) const;

  uint64_t stored_count_;
  size_t sample_size_;
  bool may_have_expired_;
  std::vector<WriteRank> live_ranks_;
};

}  // namespace chainps
