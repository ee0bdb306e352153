#pragma once

#include <memory>
#include <vector>

#include "rows/row_array.h"
#include "rows/row_index.h"

namespace chainps {

struct PositionedRecord {
  RingPosition position;
  std::byte* record;
};

/// The records of one table in a short arc of the ring, and their index. It is small enough that any operation on all
/// its records fits in one loop iteration.
class StorePartition {
 public:
  StorePartition(TableId table, size_t record_bytes, MemorySource& memory)
      : index_(memory), records_(record_bytes, memory), get_position_(table) {}

  [[nodiscard]] size_t get_row_count() const { return records_.get_row_count(); }
  [[nodiscard]] size_t get_allocated_bytes() const {
    return records_.get_allocated_bytes() + index_.get_allocated_bytes();
  }
  /// Any call that changes the partition invalidates it.
  [[nodiscard]] BucketSpan get_buckets() const { return index_.get_buckets(); }

  void prefetch_end() const { records_.prefetch_end(); }

  /// `id` must be absent. Only the id of the returned record is initialized. No other record moves.
  std::byte* insert_record(RingPosition position, uint64_t id) {
    if (!index_.has_room()) rebuild_index(get_row_count() + 1);
    std::byte* record = records_.append_record();
    std::memcpy(record, &id, sizeof(id));
    index_.insert_entry(position, record);
    return record;
  }

  /// `id` must be present.
  void erase_record(RingPosition position, uint64_t id);

  /// Calls `predicate(record, position)` once with each record.
  template <class Predicate>
  void erase_records_if(const Predicate& predicate) {
    const size_t previous_count = get_row_count();
    records_.remove_records_if(
        [&](const std::byte* record) { return predicate(record, get_position_(read_record_id(record))); });
    if (get_row_count() != previous_count) rebuild_index(get_row_count());
  }

  /// Moves the records from position `boundary` on to the empty partition `upper`.
  void move_records(RingPosition boundary, StorePartition& upper);
  /// Returns a position near the middle of the records, with as many trailing zeros as possible. At least one record
  /// is on each side of it, if there are two.
  [[nodiscard]] RingPosition choose_boundary() const;

  /// Calls `visitor(record, position)` with each record.
  template <class Visitor>
  void for_each_record(const Visitor& visitor) const {
    records_.for_each_record([&](std::byte* record) { visitor(record, get_position_(read_record_id(record))); });
  }
  /// In the order of their positions.
  [[nodiscard]] std::vector<PositionedRecord> list_records() const;

 private:
  void rebuild_index(size_t entry_count);

  RowIndex index_;
  RowArray records_;
  PositionFunction get_position_;
};

}  // namespace chainps
