#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "session/range_index.h"
#include "wire/sections.h"

namespace chainps {

/// The distinct rows of one call, grouped by range. A part is the call's share of one table.
class RowPartition {
 public:
  struct Part {
    SectionHeader section;  // Without row_count.
    std::span<const uint64_t> ids;
  };

  struct Row {
    uint64_t id;
    uint32_t part_index;
    uint32_t id_index;  // Of the first occurrence in the part's ids.
  };

  /// The rows of one range: consecutive in get_rows(), and ordered by part.
  struct Fragment {
    Arc arc;
    uint32_t first_row = 0;
    uint32_t row_count = 0;
  };

  /// Keeps no reference to its arguments. Throws kInvalidArgument for 2^32 ids or more.
  RowPartition(const RangeIndex& ranges, std::span<const Part> parts);

  [[nodiscard]] std::span<const Row> get_rows() const { return rows_; }
  [[nodiscard]] std::span<const Fragment> get_fragments() const { return fragments_; }
  [[nodiscard]] const SectionHeader& get_section(const Row& row) const { return parts_[row.part_index].section; }
  /// Returns the size of the row's id and values.
  [[nodiscard]] size_t get_row_bytes(const Row& row) const {
    return sizeof(row.id) + get_section(row).dim * sizeof(float);
  }
  [[nodiscard]] size_t get_allocated_bytes() const {
    return rows_.size() * sizeof(Row) + next_duplicates_.size() * sizeof(uint32_t);
  }

  /// Calls `visitor` with the index in the part's ids of each later occurrence of `row`, in increasing order.
  template <class Visitor>
  void for_each_duplicate(const Row& row, const Visitor& visitor) const {
    if (rows_.size() == next_duplicates_.size()) return;
    const uint32_t* next = &next_duplicates_[parts_[row.part_index].id_offset];
    for (uint32_t index = next[row.id_index]; index != kNoIndex; index = next[index]) visitor(index);
  }

  /// Returns the shortest prefix of `rows` that has at least `byte_count` bytes of ids and values, or all of them.
  /// It has at most kTargetRequestRowCount rows.
  [[nodiscard]] std::span<const Row> get_row_prefix(std::span<const Row> rows, size_t byte_count) const {
    size_t row_count = 0;
    rows = rows.first(std::min(rows.size(), kTargetRequestRowCount));
    for (size_t size = 0; row_count < rows.size() && size < byte_count;) size += get_row_bytes(rows[row_count++]);
    return rows.first(row_count);
  }

  /// Returns a request with one section for each part in `rows`. The caller fills in the values.
  [[nodiscard]] Buffer build_request(const RequestHeader& header, std::span<const Row> rows) const;

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  struct PartLayout {
    SectionHeader section;
    size_t id_offset = 0;  // The number of ids in earlier parts.
  };

  static void route_ids(const RangeIndex& ranges, const Part& part, uint32_t* range_indexes, uint32_t* next_duplicates);
  void sort_rows(const RangeIndex& ranges, std::span<const Part> parts, std::span<const uint32_t> range_indexes);

  std::vector<PartLayout> parts_;
  std::vector<uint32_t> next_duplicates_;  // For each id of the call, the next index in its part with the same id.
  std::vector<Row> rows_;
  std::vector<Fragment> fragments_;
};

/// Returns row `row_index` of a matrix whose last row may be incomplete, as the last block of a tensor is.
template <class Value>
std::span<Value> get_matrix_row(std::span<Value> matrix, size_t row_index, size_t dim) {
  return matrix.subspan(row_index * dim, std::min(dim, matrix.size() - row_index * dim));
}

}  // namespace chainps
