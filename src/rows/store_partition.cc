#include "rows/store_partition.h"

#include <algorithm>
#include <numeric>

namespace chainps {

void StorePartition::rebuild_index(size_t entry_count) {
  index_.reset_buckets(entry_count);
  for_each_record([this](const std::byte* record, RingPosition position) { index_.insert_entry(position, record); });
}

void StorePartition::erase_record(RingPosition position, uint64_t id) {
  const BucketSpan::Slot slot = get_buckets().find_slot(position, id);
  std::byte* record = slot.bucket->get_record(slot.index);
  index_.erase_entry(slot);
  if (const uint64_t last_id = read_record_id(records_.get_last_record()); last_id != id) {
    index_.move_entry(get_buckets().find_slot(get_position_(last_id), last_id), record);
  }
  records_.remove_record(record);
  if (index_.is_oversized(get_row_count())) rebuild_index(get_row_count());
}

void StorePartition::move_records(RingPosition boundary, StorePartition& upper) {
  const size_t expected_count = get_row_count() / 2;
  erase_records_if([&](const std::byte* record, RingPosition position) {
    if (position < boundary) return false;
    std::memcpy(upper.records_.append_record(expected_count), record, records_.get_record_bytes());
    return true;
  });
  upper.rebuild_index(upper.get_row_count());
}

RingPosition StorePartition::choose_boundary() const {
  Arc used{UINT64_MAX, 0};
  for_each_record([&](const std::byte* /*record*/, RingPosition position) {
    used = {std::min(used.first, position), std::max(used.last, position)};
  });
  const uint64_t margin = (used.last - used.first) / 4;
  const RingPosition high = used.last - margin;
  // Clears the bits below the highest one in which the ends of the middle half differ.
  return high & -std::bit_floor((used.first + margin) ^ high);
}

std::vector<PositionedRecord> StorePartition::list_records() const {
  std::vector<PositionedRecord> unsorted;
  unsorted.reserve(get_row_count());
  for_each_record([&](std::byte* record, RingPosition position) { unsorted.push_back({position, record}); });
  if (std::ranges::is_sorted(unsorted, {}, &PositionedRecord::position)) return unsorted;

  // A bucket sort, since positions are uniform. A comparison sort would take a third of a copy's time.
  const auto [lowest, highest] = std::ranges::minmax(unsorted, {}, &PositionedRecord::position);
  const auto shift = static_cast<uint32_t>(std::bit_width((highest.position - lowest.position) / unsorted.size()));
  const auto get_bin = [shift, first = lowest.position](RingPosition position) { return (position - first) >> shift; };
  std::vector<uint32_t> offsets(get_bin(highest.position) + 1);
  for (const PositionedRecord& entry : unsorted) ++offsets[get_bin(entry.position)];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  std::vector<PositionedRecord> sorted(unsorted.size());
  for (const PositionedRecord& entry : unsorted) sorted[offsets[get_bin(entry.position)]++] = entry;
  uint32_t start = 0;
  for (const uint32_t end : offsets) {
    if (end - start > 1)
      std::ranges::sort(sorted.begin() + start, sorted.begin() + end, {}, &PositionedRecord::position);
    start = end;
  }
  return sorted;
}

}  // namespace chainps
