#include "server/extent_set.h"

#include <unistd.h>

#include <algorithm>
#include <iterator>

#include "base/check.h"

namespace chainps {
namespace {

size_t count_whole_pages(Extent extent, size_t page_bytes = kHugePageBytes) {
  const size_t first_page_offset = round_up(extent.offset, page_bytes);
  return first_page_offset < extent.get_end() ? (extent.get_end() - first_page_offset) / page_bytes : 0;
}

size_t count_partial_page_bytes(Extent extent) {
  const size_t page_bytes = getpagesize();
  return extent.size - count_whole_pages(extent, page_bytes) * page_bytes;
}

}  // namespace

void ExtentSet::add_extent(Extent extent) {
  if (const auto next = sizes_by_offset_.find(extent.get_end()); next != sizes_by_offset_.end()) {
    extent.size += next->second;
    erase_entry({next->first, next->second});
  }
  if (const auto next = sizes_by_offset_.lower_bound(extent.get_end()); next != sizes_by_offset_.begin()) {
    const Extent previous{std::prev(next)->first, std::prev(next)->second};
    CHAINPS_CHECK(previous.get_end() <= extent.offset);
    if (previous.get_end() == extent.offset) {
      erase_entry(previous);
      extent = {previous.offset, previous.size + extent.size};
    }
  }
  insert_entry(extent);
}

std::optional<Extent> ExtentSet::take_bytes(size_t size) {
  const auto best_fit = sizes_and_offsets_.lower_bound({size, 0});
  if (best_fit == sizes_and_offsets_.end()) return std::nullopt;
  const auto [available_size, offset] = *best_fit;
  return take_part({offset, available_size}, {offset, size});
}

std::optional<Extent> ExtentSet::take_largest_extent(size_t min_size, size_t max_size) {
  const auto end = sizes_and_offsets_.lower_bound({max_size + 1, 0});
  if (end == sizes_and_offsets_.begin() || std::prev(end)->first < min_size) return std::nullopt;
  const Extent extent{std::prev(end)->second, std::prev(end)->first};
  erase_entry(extent);
  return extent;
}

Extent ExtentSet::take_whole_page() {
  CHAINPS_CHECK(whole_page_count_ > 0);
  const auto has_whole_page = [](const auto& entry) { return count_whole_pages({entry.second, entry.first}) > 0; };
  const auto [size, offset] = *std::find_if(sizes_and_offsets_.rbegin(), sizes_and_offsets_.rend(), has_whole_page);
  return take_part({offset, size}, {((offset + size) / kHugePageBytes - 1) * kHugePageBytes, kHugePageBytes});
}

std::optional<Extent> ExtentSet::take_next_gap(size_t offset) {
  auto entry = sizes_by_offset_.lower_bound(offset);
  if (entry != sizes_by_offset_.begin()) --entry;
  for (; entry != sizes_by_offset_.end(); ++entry) {
    const Extent whole{entry->first, entry->second};
    const size_t head_end = std::min(whole.get_end(), round_up(whole.offset, kHugePageBytes));
    const size_t tail_offset = std::max(head_end, whole.get_end() / kHugePageBytes * kHugePageBytes);
    for (const Extent gap :
         {Extent{whole.offset, head_end - whole.offset}, Extent{tail_offset, whole.get_end() - tail_offset}}) {
      if (gap.size > 0 && gap.offset >= offset) return take_part(whole, gap);
    }
  }
  return std::nullopt;
}

Extent ExtentSet::take_part(Extent whole, Extent part) {
  erase_entry(whole);
  insert_entry({whole.offset, part.offset - whole.offset});
  insert_entry({part.get_end(), whole.get_end() - part.get_end()});
  return part;
}

void ExtentSet::insert_entry(Extent extent) {
  if (extent.size == 0) return;
  sizes_by_offset_.emplace(extent.offset, extent.size);
  sizes_and_offsets_.emplace(extent.size, extent.offset);
  whole_page_count_ += count_whole_pages(extent);
  partial_page_bytes_ += count_partial_page_bytes(extent);
}

void ExtentSet::erase_entry(Extent extent) {
  sizes_by_offset_.erase(extent.offset);
  sizes_and_offsets_.erase({extent.size, extent.offset});
  whole_page_count_ -= count_whole_pages(extent);
  partial_page_bytes_ -= count_partial_page_bytes(extent);
}

}  // namespace chainps
