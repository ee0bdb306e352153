#include "session/row_partition.h"

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace chainps {

RowPartition::RowPartition(const RangeIndex& ranges, std::span<const Part> parts) {
  size_t id_count = 0;
  parts_.reserve(parts.size());
  for (const Part& part : parts) parts_.push_back({part.section, std::exchange(id_count, id_count + part.ids.size())});
  if (id_count > kNoIndex) {
    throw_error(StatusCode::kInvalidArgument, "the call has {} ids, and the limit is {}", id_count, kNoIndex);
  }

  std::vector<uint32_t> range_indexes(id_count);
  next_duplicates_.resize(id_count);
  for (size_t index = 0; index < parts.size(); ++index) {
    const size_t offset = parts_[index].id_offset;
    route_ids(ranges, parts[index], range_indexes.data() + offset, next_duplicates_.data() + offset);
  }
  sort_rows(ranges, parts, range_indexes);
}

// Links the occurrences of each id. The first gets its range index, and the others kNoIndex.
void RowPartition::route_ids(const RangeIndex& ranges, const Part& part, uint32_t* range_indexes,
                             uint32_t* next_duplicates) {
  // An open-addressing table of indexes into the ids. The ring position serves as the hash.
  std::vector<uint32_t> slots(std::bit_ceil(4 * part.ids.size()), kNoIndex);
  const size_t slot_mask = slots.size() - 1;
  const TableId table = part.section.table;
  for (size_t index = part.ids.size(); index-- > 0;) {
    const uint64_t id = part.ids[index];
    const RingPosition position = get_ring_position(table, id);
    size_t slot = position & slot_mask;
    while (slots[slot] != kNoIndex && part.ids[slots[slot]] != id) slot = (slot + 1) & slot_mask;

    const uint32_t duplicate_index = std::exchange(slots[slot], index);
    if (duplicate_index != kNoIndex) range_indexes[duplicate_index] = kNoIndex;
    next_duplicates[index] = duplicate_index;
    range_indexes[index] = ranges.find_range_index(position);
  }
}

// A stable counting sort by range.
void RowPartition::sort_rows(const RangeIndex& ranges, std::span<const Part> parts,
                             std::span<const uint32_t> range_indexes) {
  std::vector<uint32_t> cursors(ranges.get_range_count());
  for (const uint32_t range_index : range_indexes) {
    if (range_index != kNoIndex) ++cursors[range_index];
  }

  uint32_t total_row_count = 0;
  fragments_.reserve(std::min(cursors.size(), range_indexes.size()));
  for (size_t range_index = 0; range_index < cursors.size(); ++range_index) {
    const uint32_t row_count = std::exchange(cursors[range_index], total_row_count);
    if (row_count > 0) fragments_.push_back({ranges.get_arc(range_index), total_row_count, row_count});
    total_row_count += row_count;
  }

  rows_.resize(total_row_count);
  const uint32_t* range_index = range_indexes.data();
  for (uint32_t part_index = 0; part_index < parts.size(); ++part_index) {
    const std::span<const uint64_t> ids = parts[part_index].ids;
    for (uint32_t id_index = 0; id_index < ids.size(); ++id_index, ++range_index) {
      if (*range_index != kNoIndex) rows_[cursors[*range_index]++] = {ids[id_index], part_index, id_index};
    }
  }
}

Buffer RowPartition::build_request(const RequestHeader& header, std::span<const Row> rows) const {
  const auto for_each_part = [&](const auto& visitor) {
    for (auto first = rows.begin(); first != rows.end();) {
      const auto last =
          std::find_if(first, rows.end(), [&](const Row& row) { return row.part_index != first->part_index; });
      SectionHeader section = get_section(*first);
      section.row_count = last - first;
      visitor(section, std::exchange(first, last));
    }
  };

  size_t body_bytes = 0;
  for_each_part([&](const SectionHeader& section, auto /*row*/) { body_bytes += section.get_section_bytes(); });
  Buffer request = allocate_frame(header, body_bytes);
  std::byte* position = get_body<RequestHeader>(request).data();
  for_each_part([&](const SectionHeader& section, auto row) {
    for (uint64_t& id : append_section(position, section).ids) id = row++->id;
  });
  return request;
}

}  // namespace chainps
