#pragma once

#include <map>
#include <optional>

#include "range/table_set.h"

namespace chainps {

/// Consecutive rows of one table. Valid until the next entry is applied.
struct RowChunk {
  TableId table{};
  const RowTable* rows = nullptr;
  uint64_t first_row_index = 0;
  size_t row_count = 0;

  [[nodiscard]] size_t get_byte_count() const { return row_count * rows->get_record_bytes(); }
  void export_records(std::byte* records) const { rows->export_records(first_row_index, row_count, records); }
};

/// Visits each row of a live range once, in creation order, including rows and tables created during the scan.
class RowScan {
 public:
  /// Returns up to `byte_limit` bytes of unvisited rows, but at least one row; nullopt if there is none at present.
  std::optional<RowChunk> take_chunk(const TableSet& tables, size_t byte_limit);

 private:
  std::map<TableId, uint64_t> next_row_indexes_;
  TableId current_table_{};
};

}  // namespace chainps
