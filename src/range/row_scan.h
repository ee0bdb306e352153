#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "range/table_set.h"

namespace chainps {

/// Follows every row of every table.
inline constexpr RowCursor kEndCursor{TableId{UINT32_MAX}, UINT64_MAX};

/// All live records between two cursors, which belong to one table. Valid until the range changes.
struct RowChunk {
  TableId table{};
  const RowTable* rows = nullptr;
  std::array<std::vector<const std::byte*>, kRecordKinds.size()> records;  // By RecordKind, in ring order.
  RowCursor next;

  [[nodiscard]] const std::vector<const std::byte*>& get_records(RecordKind kind) const {
    return records[to_underlying(kind)];
  }
  [[nodiscard]] size_t get_byte_count() const;
  /// Writes the rows, and then the push counters.
  void export_records(std::byte* destination) const;
};

/// Visits the records of a live range in the order of table and ring position. That order is the same on every
/// replica and on both sides of a split, whatever was deleted, so a cursor stays valid everywhere.
///
/// The scan does not return to a row that is created behind its cursor. A copy creates that row itself.
class RowScan {
 public:
  RowScan() = default;
  explicit RowScan(RowCursor cursor) : cursor_(cursor) {}

  /// Does nothing if the scan has passed `cursor`.
  void skip_to(RowCursor cursor) { cursor_ = std::max(cursor_, cursor); }
  /// Returns the next records: up to `byte_limit` bytes, but at least one. Returns nullopt, without moving the cursor,
  /// if there is none. Every call must pass the same `tables`.
  ///
  /// A long run of expired records ends a chunk early, possibly without any record, and sets is_interrupted().
  std::optional<RowChunk> take_chunk(const TableSet& tables, size_t byte_limit);
  /// The same for the rows of the cursor's table alone, which is `rows`. It visits no push counter and no other table.
  RowChunk take_table_rows(const RowTable& rows, size_t byte_limit);
  /// Whether the end of some chunk depended on what this replica had swept.
  [[nodiscard]] bool is_interrupted() const { return is_interrupted_; }

 private:
  /// The sorted records of one partition, which several chunks share until it changes.
  struct SortedPartition {
    TableId table{};
    uint64_t version = 0;
    std::vector<PositionedRecord> records;
  };

  /// Returns the records from `position` on of the first partition that has any.
  std::span<const PositionedRecord> peek_records(const RowChunk& chunk, RecordKind kind, RingPosition position);
  void fill_chunk(RowChunk& chunk, RingPosition first_position, size_t byte_limit, bool includes_counters = true);

  RowCursor cursor_;
  std::array<SortedPartition, kRecordKinds.size()> partitions_;
  bool is_interrupted_ = false;
};

}  // namespace chainps
