#include "rows/store_partition.h"

#include <algorithm>
#include <numeric>

namespace chainps {

void StorePartition::rebuild_index(std::span<const PositionedRecord> records, size_t extra_count) {
  index_.reset_buckets(records.size() + extra_count);
  index_.fill_buckets(records);
  Arc used = kNoPositions;
  for (const PositionedRecord& entry : records) used = extend_arc(used, entry.position);
  used_arc_ = used;
}

size_t StorePartition::get_growth_margin() const {
  return doubles_index(records_.get_record_bytes()) ? RowIndex::get_doubling_margin(get_row_count()) : 0;
}

void StorePartition::make_room(size_t expected_count) {
  if (!index_.has_room()) {
    // An index that tombstones have filled belongs to a partition that need not be growing.
    const bool is_growing = get_row_count() >= index_.get_capacity();
    rebuild_index(list_unsorted_records(), /*extra_count=*/1 + (is_growing ? get_growth_margin() : 0));
  }
  records_.make_room(expected_count);
}

void StorePartition::defer_rebase(const TimeRebase& rebase) {
  apply_rebase();
  rebase_ = rebase;
}

void StorePartition::apply_rebase() {
  if (!rebase_) return;
  for_each_record(
      [this](std::byte* record, RingPosition position) { set_write_time(record, get_rebased_time(record, position)); });
  rebase_.reset();
}

size_t StorePartition::count_records(const Arc& arc) const {
  if (arc.contains(used_arc_)) return get_row_count();
  size_t count = 0;
  for_each_record([&](const std::byte* /*record*/, RingPosition position) { count += arc.contains(position) ? 1 : 0; });
  return count;
}

void StorePartition::erase_record(RingPosition position, uint64_t id) {
  const BucketSpan::Slot slot = get_buckets().find_slot(position, id);
  std::byte* record = slot.bucket->get_record(slot.index);
  index_.erase_entry(slot);
  if (const uint64_t last_id = read_record_id(records_.get_last_record()); last_id != id) {
    index_.move_entry(get_buckets().find_slot(get_position_(last_id), last_id), record);
  }
  records_.remove_record(record);
  if (index_.is_oversized(get_row_count())) rebuild_index();
}

void StorePartition::move_records(RingPosition boundary, StorePartition& upper) {
  if (boundary > used_arc_.last) return;
  upper.rebase_ = rebase_;
  std::vector<PositionedRecord> records = list_unsorted_records();
  const auto is_lower = [boundary](const PositionedRecord& entry) { return entry.position < boundary; };
  const auto lower_count = static_cast<size_t>(std::ranges::count_if(records, is_lower));

  // Exchanging the misplaced records copies half of all, and needs no new chunks. The loops have no data-dependent
  // branch, since half of those would be mispredicted.
  std::vector<uint32_t> misplaced(records.size() + 1);
  size_t misplaced_count = 0;
  for (uint32_t index = 0; index < records.size(); ++index) {
    misplaced[misplaced_count] = index;
    misplaced_count += is_lower(records[index]) != (index < lower_count) ? 1 : 0;
  }
  const size_t pair_count = misplaced_count / 2;
  const size_t record_bytes = records_.get_record_bytes();
  for (size_t pair = 0; pair < pair_count; ++pair) {
    constexpr size_t kPrefetchDistance = 4;
    constexpr size_t kMaxPrefetchBytes = 512;
    const size_t later_pair = std::min(pair + kPrefetchDistance, pair_count - 1);
    for (const size_t offset : {later_pair, later_pair + pair_count}) {
      prefetch_bytes(records[misplaced[offset]].record, std::min(record_bytes, kMaxPrefetchBytes));
    }
    PositionedRecord& first = records[misplaced[pair]];
    PositionedRecord& second = records[misplaced[pair + pair_count]];
    const std::span words(reinterpret_cast<uint32_t*>(first.record), record_bytes / sizeof(uint32_t));
    std::swap_ranges(words.begin(), words.end(), reinterpret_cast<uint32_t*>(second.record));
    std::swap(first.position, second.position);
  }
  const std::span<PositionedRecord> upper_records = std::span(records).subspan(lower_count);
  const std::vector<std::byte*> copies = records_.move_tail(lower_count, upper.records_);
  for (size_t index = 0; index < copies.size(); ++index) upper_records[index].record = copies[index];
  rebuild_index(std::span(records).first(lower_count), get_growth_margin());
  upper.rebuild_index(upper_records, upper.get_growth_margin());
}

RingPosition StorePartition::choose_boundary() const {
  const uint64_t margin = (used_arc_.last - used_arc_.first) / 4;
  const RingPosition high = used_arc_.last - margin;
  // Clears the bits below the highest one in which the ends of the middle half differ.
  return high & -std::bit_floor((used_arc_.first + margin) ^ high);
}

std::vector<PositionedRecord> StorePartition::list_unsorted_records() const {
  std::vector<PositionedRecord> records(get_row_count());
  PositionedRecord* next = records.data();
  for_each_record([&](std::byte* record, RingPosition position) { *next++ = {position, record}; });
  return records;
}

std::vector<PositionedRecord> StorePartition::list_records() const {
  std::vector<PositionedRecord> unsorted = list_unsorted_records();
  if (std::ranges::is_sorted(unsorted, {}, &PositionedRecord::position)) return unsorted;

  // A bucket sort, since positions are uniform. A comparison sort would take a third of a copy's time.
  const auto shift = static_cast<uint32_t>(std::bit_width((used_arc_.last - used_arc_.first) / unsorted.size() / 2));
  const auto get_bin = [shift, first = used_arc_.first](RingPosition position) { return (position - first) >> shift; };
  std::vector<uint32_t> offsets(get_bin(used_arc_.last) + 1);
  for (const PositionedRecord& entry : unsorted) ++offsets[get_bin(entry.position)];
  // Users choose the ids, and so can make the positions cluster.
  constexpr uint32_t kMaxBinCount = 32;
  if (std::ranges::max(offsets) > kMaxBinCount) {
    std::ranges::sort(unsorted, {}, &PositionedRecord::position);
    return unsorted;
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  std::vector<PositionedRecord> sorted(unsorted.size());
  for (const PositionedRecord& entry : unsorted) sorted[offsets[get_bin(entry.position)]++] = entry;
  // An insertion sort orders each bin. Most have at most one record.
  for (size_t next = 1; next < sorted.size(); ++next) {
    for (size_t index = next; index > 0 && sorted[index].position < sorted[index - 1].position; --index) {
      std::swap(sorted[index], sorted[index - 1]);
    }
  }
  return sorted;
}

}  // namespace chainps
