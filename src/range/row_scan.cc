#include "range/row_scan.h"

#include <algorithm>

namespace chainps {

std::optional<RowChunk> RowScan::take_chunk(const TableSet& tables, size_t byte_limit) {
  const TableSet::Tables& all_tables = tables.get_tables();
  auto position = all_tables.lower_bound(current_table_);
  for (size_t visited_count = 0; visited_count < all_tables.size(); ++visited_count, ++position) {
    if (position == all_tables.end()) position = all_tables.begin();
    const auto& [id, table] = *position;
    uint64_t& next_row_index = next_row_indexes_[id];
    const uint64_t remaining_row_count = table->get_row_count() - next_row_index;
    if (remaining_row_count == 0) continue;
    const uint64_t row_count = std::clamp<uint64_t>(byte_limit / table->get_record_bytes(), 1, remaining_row_count);
    current_table_ = id;
    return RowChunk{id, table.get(), std::exchange(next_row_index, next_row_index + row_count), row_count};
  }
  return std::nullopt;
}

}  // namespace chainps
