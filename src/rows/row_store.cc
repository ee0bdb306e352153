#include "rows/row_store.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/units.h"

namespace chainps {
namespace {

// A partition is divided at one to two times its base size. That is a fixed share of the store, so that a split of a
// range with many tables copies little of each. The bounds limit the overhead and the duration of a division.
constexpr size_t kPartitionsPerStore = 32;
constexpr size_t kMinPartitionBytes = 64 * kKiB;
constexpr size_t kMaxPartitionBytes = 2 * kMiB;
constexpr size_t kMinPartitionRowCount = 2;
constexpr size_t kMaxPartitionRowCount = 8192;

size_t get_base_row_limit(size_t record_bytes, uint64_t row_count) {
  const size_t byte_count =
      std::clamp<size_t>(row_count * record_bytes / kPartitionsPerStore, kMinPartitionBytes, kMaxPartitionBytes);
  return std::clamp(byte_count / record_bytes, kMinPartitionRowCount, kMaxPartitionRowCount);
}

}  // namespace

RowStore::RowStore(TableId table, size_t record_bytes, MemorySource& memory)
    : table_(table), get_position_(table), record_bytes_(record_bytes), memory_(memory) {
  rebuild_store();
}

size_t RowStore::estimate_allocated_bytes(uint64_t row_count) const {
  const size_t row_limit = get_base_row_limit(record_bytes_, row_count);
  const size_t partition_count = (row_count + row_limit - 1) / row_limit;
  const size_t unused_count = RowArray::compute_chunk_capacity(record_bytes_, std::min(row_count, row_limit)) / 2;
  return (row_count + partition_count * unused_count) * record_bytes_ +
         round_up(static_cast<size_t>(static_cast<double>(row_count) * RowIndex::get_mean_entry_bytes()),
                  sizeof(IndexBucket));
}

size_t RowStore::estimate_growth_bytes(uint64_t new_row_count) const {
  const size_t max_index_entry_bytes = StorePartition::doubles_index(record_bytes_) ? 21 : 15;
  const uint64_t row_count = row_count_ + new_row_count;
  const size_t row_limit = get_base_row_limit(record_bytes_, row_count);
  const size_t chunk_capacity = RowArray::compute_chunk_capacity(record_bytes_, std::min(row_count, 2 * row_limit));
  // Each partition's unused capacity changes by less than a chunk, and these changes are independent.
  const auto chunk_count = std::min(new_row_count, static_cast<uint64_t>(std::sqrt(row_count / row_limit + 1)));
  return new_row_count * (record_bytes_ + max_index_entry_bytes) + chunk_count * (chunk_capacity - 1) * record_bytes_;
}

size_t RowStore::find_partition(RingPosition position) const {
  size_t index = 0;
  for (size_t count = boundaries_.size(); count > 1; count -= count / 2) {  // Branches would be mispredicted.
    index += boundaries_[index + count / 2] <= position ? count / 2 : 0;
  }
  return index;
}

size_t RowStore::get_row_limit(size_t index) const {
  // All partitions fill at the same rate. With equal limits they would all be divided at once.
  const size_t base_limit = get_base_row_limit(record_bytes_, row_count_);
  return base_limit + (base_limit * (get_position(boundaries_[index]) >> 48) >> 16);
}

RowStore::PartitionView RowStore::view_partition(RingPosition position) const {
  const size_t index = find_partition(position);
  partitions_[index]->apply_rebase();
  return {*partitions_[index], partitions_[index]->get_version(), get_next_position(index)};
}

uint64_t RowStore::count_records(const Arc& arc) const {
  uint64_t count = 0;
  for (size_t index = find_partition(arc.first); index < partitions_.size() && boundaries_[index] <= arc.last;
       ++index) {
    count += partitions_[index]->count_records(arc);
  }
  return count;
}

std::vector<WriteRank> RowStore::read_write_ranks(std::span<const uint64_t> indexes) const {
  // The second loop has only independent loads, whose cache misses overlap.
  std::vector<std::pair<const StorePartition*, const std::byte*>> records;
  records.reserve(indexes.size());
  for (uint64_t first_index = 0; const Partition& partition : partitions_) {
    const size_t count = std::ranges::lower_bound(indexes, first_index + partition->get_row_count()) - indexes.begin();
    partition->get_records().for_each_record_at(indexes.first(count), first_index, [&](const std::byte* record) {
      records.emplace_back(partition.get(), record);
    });
    indexes = indexes.subspan(count);
    first_index += partition->get_row_count();
  }
  CHAINPS_CHECK(indexes.empty());
  std::vector<WriteRank> ranks;
  ranks.reserve(records.size());
  for (const auto& [partition, record] : records) {
    const RingPosition position = get_position(read_record_id(record));
    ranks.push_back(get_write_rank(partition->get_rebased_time(record, position), position));
  }
  return ranks;
}

void RowStore::obtain_records(std::span<const uint64_t> ids, ObtainedRecord* records) {
  struct Insertion {
    RingPosition position;
    StorePartition* rows;
    const IndexBucket* bucket;
  };
  std::array<Insertion, kMaxBatchSize> storage;
  CHAINPS_CHECK(ids.size() <= storage.size());
  const std::span insertions = std::span(storage).first(ids.size());
  // Each loop has one level of the dependent loads, so that those of all ids overlap. In the last they cannot, because
  // each load waits for the addresses of the previous insertion's stores.
  for (size_t index = 0; index < ids.size(); ++index) {
    const RingPosition position = get_position(ids[index]);
    insertions[index] = {position, &get_partition(position)};
    prefetch_bytes(insertions[index].rows, kCacheLineBytes + 1);
  }
  // The records of a copy follow each other in one partition, so each insertion prefetches for a later one.
  constexpr size_t kSequentialPrefetchBytes = 3 * kKiB;
  const bool is_sequential = insertions.size() > 1 && insertions.front().rows == insertions.back().rows;
  for (auto& [position, rows, bucket] : insertions) {
    bucket = rows->get_buckets().get_home_bucket(position);
    __builtin_prefetch(bucket);
    if (!is_sequential && rows->get_row_count() > 0) rows->prefetch_end();
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto& [position, rows, bucket] = insertions[index];
    ObtainedRecord result = rows->try_obtain_record(bucket, position, ids[index]);
    if (result.record == nullptr) [[unlikely]] {
      make_room(position);
      for (Insertion& later : insertions.subspan(index)) {
        if (later.rows == rows) later.bucket = rows->get_buckets().get_home_bucket(later.position);
      }
      result = rows->try_obtain_record(bucket, position, ids[index]);
    }
    records[index] = result;
    if (!result.is_new) continue;
    if (is_sequential) {
      prefetch_bytes(result.record + kSequentialPrefetchBytes, std::min(record_bytes_, kSequentialPrefetchBytes));
    } else {
      __builtin_prefetch(result.record + record_bytes_ + kCacheLineBytes);  // For the next batch in this partition.
    }
    ++row_count_;
    rows->set_version(++last_version_);
  }
}

void RowStore::make_room(RingPosition position) {
  const size_t index = find_partition(position);
  // A partition that is filled in ring order gets about as many records as its predecessor.
  const bool is_last = index > 0 && index + 1 == partitions_.size();
  const size_t expected_count = is_last ? partitions_[index - 1]->get_row_count() : 0;
  resize_partition(index, [&](StorePartition& rows) { rows.make_room(expected_count); });
  if (partitions_[index]->get_row_count() >= get_row_limit(index)) full_positions_.push_back(position);
}

void RowStore::prepare_ordered_insertions(RingPosition position) {
  const StorePartition& last = get_partition(position);
  const size_t row_count = last.get_row_count();
  const std::optional<RingPosition> boundary = last.find_boundary_before(position);
  // Aligned boundaries end a partition at up to twice this count, which must not need a division.
  if (!boundary || row_count <= get_base_row_limit(record_bytes_, row_count_) / 2) return;
  change_partition(divide_partition(*boundary), [&](StorePartition& rows) { rows.reserve_index(row_count); });
}

void RowStore::erase_record(uint64_t id) {
  const RingPosition position = get_position(id);
  change_partition(find_partition(position), [&](StorePartition& rows) { rows.erase_record(position, id); });
}

RowStore::Partition RowStore::create_partition() const {
  return std::make_unique<StorePartition>(table_, record_bytes_, memory_);
}

void RowStore::divide_listed_partitions() {
  for (const RingPosition position : std::exchange(full_positions_, {})) {
    const size_t index = find_partition(position);
    const StorePartition& rows = *partitions_[index];
    if (rows.get_row_count() > get_row_limit(index)) divide_partition(rows.choose_boundary());
  }
}

size_t RowStore::divide_partition(RingPosition boundary) {
  const size_t index = find_partition(boundary);
  if (boundaries_[index] == boundary) return index;
  const auto offset = static_cast<ptrdiff_t>(index + 1);
  boundaries_.insert(boundaries_.begin() + offset, boundary);
  partitions_.insert(partitions_.begin() + offset, create_partition());
  change_partition(index, [&](StorePartition& lower) {
    change_partition(index + 1, [&](StorePartition& upper) { lower.move_records(boundary, upper); });
  });
  const uint64_t slot = boundary >> slot_shift_;
  if (slot <= first_slot_ || slot >= last_slot_ ||
      partitions_.size() > directory_partition_count_ + directory_partition_count_ / 8) {
    rebuild_directory();
  } else {
    update_slots(index);
    update_slots(index + 1);
  }
  return index + 1;
}

void RowStore::take_records(RowStore& whole, const Arc& arc) {
  CHAINPS_CHECK(row_count_ == 0 && table_ == whole.table_);
  const auto first = static_cast<ptrdiff_t>(whole.divide_partition(arc.first));
  const auto end =
      static_cast<ptrdiff_t>(arc.last == UINT64_MAX ? whole.partitions_.size() : whole.divide_partition(arc.last + 1));
  const auto move_elements = [&](auto& source, auto& destination) {
    destination.assign(std::move_iterator(source.begin() + first), std::move_iterator(source.begin() + end));
    source.erase(source.begin() + first, source.begin() + end);
  };
  move_elements(whole.boundaries_, boundaries_);
  move_elements(whole.partitions_, partitions_);
  rebuild_store();
  whole.rebuild_store();
}

void RowStore::append_records(RowStore& part, const Arc& arc, const std::optional<TimeRebase>& rebase) {
  CHAINPS_CHECK(table_ == part.table_ && record_bytes_ == part.record_bytes_);
  part.rebuild_store();  // Only empty partitions have boundaries outside the arc.
  part.boundaries_.front() = arc.first;
  for (size_t index = 0; index < part.partitions_.size(); ++index) {
    if (rebase) part.partitions_[index]->defer_rebase(*rebase);
    boundaries_.push_back(part.boundaries_[index]);
    partitions_.push_back(std::move(part.partitions_[index]));
  }
  part.partitions_.clear();
  part.rebuild_store();
  rebuild_store();
}

void RowStore::rebuild_store() {
  std::vector<RingPosition> boundaries = std::exchange(boundaries_, {});
  std::vector<Partition> partitions = std::exchange(partitions_, {});
  row_count_ = allocated_bytes_ = 0;
  ++layout_version_;
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (partitions[index]->get_row_count() == 0) continue;
    row_count_ += partitions[index]->get_row_count();
    allocated_bytes_ += partitions[index]->get_allocated_bytes();
    boundaries_.push_back(boundaries[index]);
    partitions_.push_back(std::move(partitions[index]));
  }
  if (partitions_.empty()) partitions_.push_back(create_partition());
  boundaries_.resize(partitions_.size());
  boundaries_.front() = 0;
  for (const Partition& partition : partitions_) partition->set_version(++last_version_);
  rebuild_directory();
}

void RowStore::rebuild_directory() {
  directory_partition_count_ = partitions_.size();
  first_slot_ = last_slot_ = 0;
  if (partitions_.size() > 1) {
    // Two to four slots per partition. Boundaries have many trailing zeros, so few fall inside a slot.
    const uint64_t mean_width = (boundaries_.back() - boundaries_[1]) / partitions_.size();
    slot_shift_ = std::max<uint32_t>(std::bit_width(mean_width), 2) - 2;
    if (partitions_.size() == 2) slot_shift_ = std::countr_zero(boundaries_[1]);
    // A copy fills the store in ring order, and needs a rebuild only when it has used the margin.
    const uint64_t margin = partitions_.size() / 2;
    first_slot_ = boundaries_[1] >> slot_shift_;
    first_slot_ -= std::min(margin, first_slot_);
    last_slot_ = boundaries_.back() >> slot_shift_;
    last_slot_ += std::min(margin, (UINT64_MAX >> slot_shift_) - last_slot_);
  }
  directory_.assign(last_slot_ - first_slot_ + 1, kSharedSlot);
  slot_partitions_.assign(directory_.size(), nullptr);
  for (size_t index = 0; index < partitions_.size(); ++index) update_slots(index);
}

void RowStore::update_slots(size_t index) {
  const Arc arc{boundaries_[index], get_next_position(index).value_or(0) - 1};
  const auto [buckets, count] = partitions_[index]->get_buckets();
  const bool fits_entry = count >> (64 - kAddressBits) == 0 && std::bit_cast<uintptr_t>(buckets) <= kAddressMask;
  const uint64_t entry = fits_entry ? std::bit_cast<uintptr_t>(buckets) | uint64_t{count} << kAddressBits : kSharedSlot;
  const size_t first = get_slot(arc.first);
  const size_t last = get_slot(arc.last);
  for (size_t slot = first; slot <= last; ++slot) {
    const bool is_shared = (slot == first && arc.first > 0 && get_slot(arc.first - 1) == first) ||
                           (slot == last && arc.last < UINT64_MAX && get_slot(arc.last + 1) == last);
    directory_[slot] = is_shared ? kSharedSlot : entry;
    slot_partitions_[slot] = is_shared ? nullptr : partitions_[index].get();
  }
}

}  // namespace chainps
