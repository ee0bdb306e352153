#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "rows/row_array.h"
#include "rows/row_index.h"

namespace chainps {

struct ObtainedRecord {
  std::byte* record;
  bool is_new;  // Then only its id is initialized.
};

/// Converts the records of one part of a merge to the clock of the merged range.
struct TimeRebase {
  RowTime last_time = 0;  // Of the part. A record with a later time has been written since the merge.
  RowTime shift = 0;
  WriteRank cutoff = 0;  // Of the part. The records below it get the time 0.

  [[nodiscard]] RowTime convert_time(RowTime time, RingPosition position) const {
    if (get_write_rank(time, position) < cutoff) return 0;
    return time <= last_time ? time + shift : time;
  }
};

/// The records of one table in a short arc of the ring, and their index. It is small enough that any operation on all
/// its records fits in one loop iteration.
class alignas(kCacheLineBytes) StorePartition {
 public:
  StorePartition(TableId table, size_t record_bytes, MemorySource& memory)
      : index_(memory), records_(record_bytes, memory), get_position_(table) {
    memory.resize_overhead(0, get_heap_bytes());
  }
  ~StorePartition() { records_.get_memory().resize_overhead(get_heap_bytes(), 0); }
  StorePartition(const StorePartition&) = delete;
  StorePartition& operator=(const StorePartition&) = delete;

  /// Each growth of an index reads all ids, which are then a cache miss each. Doubling it needs fewer of those reads,
  /// for 2 bytes more per row. See journal/row-creation.md.
  static constexpr bool doubles_index(size_t record_bytes) { return record_bytes >= kCacheLineBytes; }

  [[nodiscard]] size_t get_row_count() const { return records_.get_row_count(); }
  [[nodiscard]] size_t get_allocated_bytes() const {
    return records_.get_allocated_bytes() + index_.get_allocated_bytes();
  }
  /// Any call that changes the partition invalidates it.
  [[nodiscard]] BucketSpan get_buckets() const { return index_.get_buckets(); }

  void prefetch_end() const { records_.prefetch_end(); }

  [[nodiscard]] uint64_t get_version() const { return version_; }
  void set_version(uint64_t version) { version_ = version; }

  /// Finds or inserts the record, whose probe sequence has reached `bucket`. Returns null if that needs make_room().
  /// No other record moves.
  [[gnu::always_inline]] ObtainedRecord try_obtain_record(const IndexBucket* bucket, RingPosition position,
                                                          uint64_t id) {
    const BucketSpan::Slot slot = get_buckets().find_slot_from(bucket, position, id);
    if (slot.is_found()) return {slot.bucket->get_record(slot.index)};
    if (!index_.has_room() || !records_.has_room()) return {};
    std::byte* record = records_.append_record();
    std::memcpy(record, &id, sizeof(id));
    index_.insert_entry(slot.bucket, position, record);
    used_arc_ = extend_arc(used_arc_, position);
    return {record, true};
  }
  /// Allocates the memory for one more record, which must be inserted next. It is sized for `expected_count` in total.
  void make_room(size_t expected_count);
  /// Sizes the index of an empty partition.
  void reserve_index(size_t row_count) { index_.reset_buckets(RowIndex::scale_to_mean_load(row_count)); }

  /// Converting all records of a range at once would block its event loop, so each partition defers that.
  void defer_rebase(const TimeRebase& rebase);
  void apply_rebase();
  /// Returns the time that `record` has after apply_rebase().
  [[nodiscard]] RowTime get_rebased_time(const std::byte* record, RingPosition position) const {
    return rebase_ ? rebase_->convert_time(read_write_time(record), position) : read_write_time(record);
  }
  [[nodiscard]] size_t count_records(const Arc& arc) const;

  /// `id` must be present.
  void erase_record(RingPosition position, uint64_t id);

  /// Calls `predicate(record, position)` once with each record.
  template <class Predicate>
  void erase_records_if(const Predicate& predicate) {
    apply_rebase();
    const size_t previous_count = get_row_count();
    records_.remove_records_if(
        [&](const std::byte* record) { return predicate(record, get_position_(read_record_id(record))); });
    if (get_row_count() != previous_count) rebuild_index();
  }

  /// Moves the records from position `boundary` on to the empty partition `upper`.
  void move_records(RingPosition boundary, StorePartition& upper);
  /// Returns a position near the middle of the records, with as many trailing zeros as possible. There must be two.
  [[nodiscard]] RingPosition choose_boundary() const;
  /// Returns a position after all records and at most `position` that is about as well aligned, if there is one.
  [[nodiscard]] std::optional<RingPosition> find_boundary_before(RingPosition position) const {
    if (position <= used_arc_.last || get_row_count() == 0) return std::nullopt;
    const uint64_t alignment = std::bit_floor(position ^ used_arc_.last);
    return alignment > (used_arc_.last - used_arc_.first) / 2 ? std::optional(position & -alignment) : std::nullopt;
  }

  /// Calls `visitor(record, position)` with each record.
  template <class Visitor>
  void for_each_record(const Visitor& visitor) const {
    const PositionFunction get_position = get_position_;  // The visitor's stores could alias the member.
    records_.for_each_record([&](std::byte* record) { visitor(record, get_position(read_record_id(record))); });
  }
  [[nodiscard]] const RowArray& get_records() const { return records_; }
  /// In the order of their positions.
  [[nodiscard]] std::vector<PositionedRecord> list_records() const;

 private:
  static constexpr Arc kNoPositions{UINT64_MAX, 0};

  /// With the padding of its allocation, and its entries in the vectors of its RowStore.
  static constexpr size_t get_heap_bytes() { return sizeof(StorePartition) + 3 * kCacheLineBytes; }
  static Arc extend_arc(const Arc& arc, RingPosition position) {
    return {std::min(arc.first, position), std::max(arc.last, position)};
  }
  /// Returns the `extra_count` of rebuild_index() for a partition that grows.
  [[nodiscard]] size_t get_growth_margin() const;
  void rebuild_index() { rebuild_index(list_unsorted_records()); }
  /// `records` are all those of the partition.
  void rebuild_index(std::span<const PositionedRecord> records, size_t extra_count = 0);
  /// In the order of the array.
  [[nodiscard]] std::vector<PositionedRecord> list_unsorted_records() const;

  uint64_t version_ = 0;
  Arc used_arc_ = kNoPositions;  // Contains all records, and those erased since the index was rebuilt.
  RowIndex index_;
  RowArray records_;
  PositionFunction get_position_;
  std::optional<TimeRebase> rebase_;
};

}  // namespace chainps
