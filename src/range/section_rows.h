#pragma once

#include <boost/container/static_vector.hpp>

#include <algorithm>

#include "range/table_set.h"
#include "rows/row_lookup.h"
#include "wire/sections.h"

namespace chainps {

/// Consecutive ids of a section, with their rows.
struct SectionSlice {
  Section section;
  RowTable& table;
  size_t first_row;  // The index in section.ids of found.ids[0].
  FoundRows found;
};

/// A fragment leaves the cache while it is staged. Its values load during the lookups, into the level 2 cache.
inline void prefetch_values(const Section& section, size_t first_row, size_t row_count) {
  constexpr size_t kMaxByteCount = 32 * kKiB;
  const std::span<const std::byte> values = section.get_value_bytes();
  const size_t row_bytes = values.size() / section.ids.size();
  for (size_t offset = 0; offset < std::min(row_count * row_bytes, kMaxByteCount); offset += kCacheLineBytes) {
    __builtin_prefetch(&values[first_row * row_bytes + offset], 0, 2);
  }
}

/// Like for_each_section(), but calls `visitor` with slices, in order, and skips the tables that `tables` lacks.
/// Lookups are batched across sections, so the cache misses of many short sections overlap like those of a long one.
template <class Visitor>
void for_each_section_slice(const TableSet& tables, const Buffer& request, bool is_read, const Visitor& visitor) {
  RowLookup lookup;
  boost::container::static_vector<SectionSlice, RowLookup::kCapacity> slices;
  const auto visit_batch = [&] {
    std::span<float*> rows = lookup.find_rows();
    for (SectionSlice& slice : slices) {
      slice.found.rows = rows.first(slice.found.ids.size());
      rows = rows.subspan(slice.found.ids.size());
      visitor(slice);
    }
    for (size_t index = 0; !is_read && index < slices.size(); ++index) slices[index].table.finish_batch();
    slices.clear();
  };
  for_each_section(request, is_read, [&](const Section& section) {
    RowTable* table = tables.find_table(section.header.table);
    if (table == nullptr) return;
    const size_t accessed_bytes = section.header.kind == SectionKind::kRead
                                      ? kRecordHeaderBytes + section.header.dim * sizeof(float)
                                      : table->get_record_bytes();
    for (size_t first_row = 0; first_row < section.ids.size();) {
      const auto ids =
          section.ids.subspan(first_row, std::min(section.ids.size() - first_row, lookup.get_free_count()));
      lookup.add_ids(*table, ids, accessed_bytes);
      prefetch_values(section, first_row, ids.size());
      slices.push_back({section, *table, first_row, {.ids = ids}});
      first_row += ids.size();
      // A deletion moves rows, so no later slice may be looked up before it.
      if (lookup.get_free_count() == 0 || section.header.kind == SectionKind::kDelete) visit_batch();
    }
  });
  visit_batch();
}

}  // namespace chainps
