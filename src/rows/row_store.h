#pragma once

#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "rows/store_partition.h"

namespace chainps {

/// A map from id to a fixed-size record, for one table in one range. It divides the ring into partitions, each with
/// its own records and index. So it grows and shrinks without a pause, a split moves partitions instead of records,
/// and only memory limits the number of records.
///
/// Invariant: the layout is no replicated state. Partitions and addresses differ between replicas, so everything that
/// leaves the store is ordered by ring position, which is a bijection of the id.
class RowStore {
 public:
  static constexpr size_t kMaxBatchSize = 64;

  RowStore(TableId table, size_t record_bytes, MemorySource& memory);

  [[nodiscard]] TableId get_table() const { return table_; }
  [[nodiscard]] MemorySource& get_memory() const { return memory_; }
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_record_bytes() const { return record_bytes_; }
  [[nodiscard]] size_t get_allocated_bytes() const { return allocated_bytes_; }
  [[nodiscard]] RingPosition get_position(uint64_t id) const { return get_position_(id); }
  /// No record has moved while it is unchanged.
  [[nodiscard]] uint64_t get_layout_version() const { return layout_version_; }
  /// Returns the expected memory of a store with `row_count` records.
  [[nodiscard]] size_t estimate_allocated_bytes(uint64_t row_count) const;
  /// Returns the memory that `new_row_count` more records are unlikely to exceed. It depends on their positions.
  [[nodiscard]] size_t estimate_growth_bytes(uint64_t new_row_count) const;

  /// Starts to load what get_buckets() accesses for `id`.
  [[gnu::always_inline]] void prefetch_directory(uint64_t id) const {
    __builtin_prefetch(&directory_[get_slot(get_position(id))]);
  }
  /// Returns the index of the partition that covers `position`.
  [[nodiscard]] BucketSpan get_buckets(RingPosition position) const {
    const uint64_t entry = directory_[get_slot(position)];
    if (entry == kSharedSlot) [[unlikely]] {
      return partitions_[find_partition(position)]->get_buckets();
    }
    return {std::bit_cast<const IndexBucket*>(entry & kAddressMask), static_cast<uint32_t>(entry >> kAddressBits)};
  }
  [[nodiscard]] std::byte* find_record(uint64_t id) const {
    return get_buckets(get_position(id)).find_record(get_position(id), id);
  }

  /// Finds or inserts the record of each of at most kMaxBatchSize `ids`, in order. No other record moves.
  void obtain_records(std::span<const uint64_t> ids, ObtainedRecord* records);
  ObtainedRecord obtain_record(uint64_t id) {
    ObtainedRecord record{};
    obtain_records({&id, 1}, &record);
    return record;
  }
  /// Call it before inserting ids that probably arrive in ring order, with the position of the last. A partition that
  /// is large enough then ends, so that each is built once, and none is divided.
  void prepare_ordered_insertions(RingPosition position);

  // These move records, and so invalidate all pointers to them.

  /// Divides the partitions that insertions have filled. Call it after every few of them.
  void divide_full_partitions() {
    if (!full_positions_.empty()) divide_listed_partitions();
  }
  /// `id` must be present.
  void erase_record(uint64_t id);
  void erase_all_records() {
    partitions_.clear();
    rebuild_store();
  }
  /// Erases the records for which `predicate(record, position)` holds, in the partition that covers `position`.
  /// Returns the first position of the next partition.
  template <class Predicate>
  std::optional<RingPosition> erase_records_if(RingPosition position, const Predicate& predicate) {
    const size_t index = find_partition(position);
    change_partition(index, [&](StorePartition& rows) { rows.erase_records_if(predicate); });
    return get_next_position(index);
  }
  /// Moves the records in `arc` from `whole` to this store, which must be empty. It copies records of at most two
  /// partitions.
  void take_records(RowStore& whole, const Arc& arc);
  /// Moves all records of `part`, which are in `arc`, to this store, whose own all precede `arc`. It copies none.
  void append_records(RowStore& part, const Arc& arc, const std::optional<TimeRebase>& rebase);

  /// Returns the write time of `record` on the range's clock. After a merge, the stored one may still differ.
  [[nodiscard]] RowTime get_write_time(const std::byte* record, RingPosition position) const {
    return get_partition(position).get_rebased_time(record, position);
  }
  /// Converts the stored times in the partition that covers `position`.
  void apply_rebase(RingPosition position) const { get_partition(position).apply_rebase(); }
  [[nodiscard]] std::byte* find_rebased_record(uint64_t id) const {
    apply_rebase(get_position(id));
    return find_record(id);
  }
  [[nodiscard]] uint64_t count_records(const Arc& arc) const;
  /// Returns the ranks, on the range's clock, of the records at `indexes` in the order of this layout. They must not
  /// descend, and must be below get_row_count().
  [[nodiscard]] std::vector<WriteRank> read_write_ranks(std::span<const uint64_t> indexes) const;

  struct PartitionView {
    const StorePartition& rows;
    uint64_t version;  // Differs from that of any other partition or layout of records that this store has had.
    std::optional<RingPosition> next_position;
  };
  /// The records of the result store their times on the range's clock.
  [[nodiscard]] PartitionView view_partition(RingPosition position) const;

 private:
  /// In the directory: the slot overlaps several partitions.
  static constexpr uint64_t kSharedSlot = 0;

  using Partition = std::unique_ptr<StorePartition>;

  [[nodiscard]] size_t get_slot(RingPosition position) const {
    return std::clamp(position >> slot_shift_, first_slot_, last_slot_) - first_slot_;
  }
  [[nodiscard]] size_t find_partition(RingPosition position) const;
  [[nodiscard]] StorePartition& get_partition(RingPosition position) const {
    StorePartition* rows = slot_partitions_[get_slot(position)];
    return rows != nullptr ? *rows : *partitions_[find_partition(position)];
  }
  [[nodiscard]] std::optional<RingPosition> get_next_position(size_t index) const {
    return index + 1 < boundaries_.size() ? std::optional(boundaries_[index + 1]) : std::nullopt;
  }
  [[nodiscard]] size_t get_row_limit(size_t index) const;

  /// Like resize_partition(), but `change` may move records.
  template <class Change>
  void change_partition(size_t index, const Change& change) {
    ++layout_version_;
    resize_partition(index, change);
  }
  /// Calls `change` with the partition, and then updates the totals and the directory. It must move no record.
  template <class Change>
  void resize_partition(size_t index, const Change& change) {
    StorePartition& rows = *partitions_[index];
    const BucketSpan previous = rows.get_buckets();
    row_count_ -= rows.get_row_count();
    allocated_bytes_ -= rows.get_allocated_bytes();
    change(rows);
    row_count_ += rows.get_row_count();
    allocated_bytes_ += rows.get_allocated_bytes();
    rows.set_version(++last_version_);
    if (rows.get_buckets().buckets != previous.buckets || rows.get_buckets().count != previous.count) {
      update_slots(index);
    }
  }

  [[nodiscard]] Partition create_partition() const;
  void make_room(RingPosition position);
  void divide_listed_partitions();
  /// Makes `boundary` the first position of a partition, and returns the index of that.
  size_t divide_partition(RingPosition boundary);
  /// Restores all invariants after partitions were added or removed in bulk.
  void rebuild_store();
  void rebuild_directory();
  void update_slots(size_t index);

  // The directory caches, for equal slots of the ring, the BucketSpan of the partition that covers the whole slot.
  // The first and last slot extend to the ends of the ring.
  std::vector<uint64_t> directory_;
  std::vector<StorePartition*> slot_partitions_;  // That partition, or null. Only insertions need it.
  uint64_t first_slot_ = 0;
  uint64_t last_slot_ = 0;
  uint32_t slot_shift_ = 0;
  TableId table_;
  PositionFunction get_position_;
  uint64_t layout_version_ = 0;

  size_t record_bytes_;
  MemorySource& memory_;
  std::vector<RingPosition> boundaries_;  // The first position of each partition, from 0.
  std::vector<Partition> partitions_;
  std::vector<RingPosition> full_positions_;
  size_t directory_partition_count_ = 0;  // At the last rebuild of the directory.
  uint64_t row_count_ = 0;
  size_t allocated_bytes_ = 0;
  uint64_t last_version_ = 0;
};

}  // namespace chainps
