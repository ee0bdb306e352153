#pragma once

#include "range/row_scan.h"

namespace chainps {

/// After a split, both halves keep using the tables of the whole range; their rows are disjoint. A separation copies
/// one half's rows to tables of its own in small steps, the way a joiner is filled: writes also go to the copy, which
/// skips the rows that it does not have yet.
class RowSeparation {
 public:
  RowSeparation(MemorySource& memory, const Arc& arc) : copy_(memory), arc_(arc) {
    copy_.set_missing_rows(MissingRows::kSkip);
  }

  /// Examines `byte_count` bytes of `shared`, plus as many as it has grown by, so that the copy ends at any rate of row
  /// creation. Returns false once the copy is complete.
  bool copy_rows(const TableSet& shared, size_t byte_count);
  [[nodiscard]] TableSet& get_copy() { return copy_; }

 private:
  void copy_chunk(const RowChunk& chunk);

  TableSet copy_;
  Arc arc_;
  RowScan scan_;
  uint64_t previous_shared_bytes_ = UINT64_MAX;
};

}  // namespace chainps
