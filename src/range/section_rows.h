#pragma once

#include <boost/container/static_vector.hpp>

#include <algorithm>

#include "range/table_set.h"
#include "rows/row_lookup.h"
#include "wire/sections.h"

namespace chainps {

/// Consecutive ids of a section, with their rows.
struct SectionSlice {
  const Section& section;
  RowTable& table;
  size_t first_row;  // The index in section.ids of found.ids[0].
  const FoundRows& found;
};

/// Like for_each_section(), but calls `visitor` with slices, in order, and skips the tables that `tables` lacks.
/// Lookups are batched across sections, so the cache misses of many short sections overlap like those of a long one.
template <class Visitor>
void for_each_section_slice(const TableSet& tables, const Buffer& request, bool is_read, const Visitor& visitor) {
  struct SectionRun {
    Section section;
    RowTable& table;
    size_t first_row;
  };
  RowLookup lookup;
  boost::container::static_vector<SectionRun, RowLookup::kMaxRunCount> runs;
  const auto visit_batch = [&] {
    lookup.visit_slices([&](size_t run_index, size_t first_index, const FoundRows& found) {
      const SectionRun& run = runs[run_index];
      visitor(SectionSlice{run.section, run.table, run.first_row + first_index, found});
      if (!is_read) run.table.finish_batch();
    });
    runs.clear();
  };
  for_each_section(request, is_read, [&](const Section& section) {
    const SectionHeader& header = section.header;
    RowTable* table = tables.find_table(header.table);
    if (table == nullptr || section.ids.empty()) return;
    // A condition must see the rows that earlier sections create.
    if (is_conditional(header.kind)) visit_batch();
    const size_t accessed_bytes =
        header.kind == SectionKind::kRead ? kRecordHeaderBytes + header.dim * sizeof(float) : SIZE_MAX;
    const auto stride = static_cast<uint32_t>(header.get_row_value_bytes());
    for (size_t first_row = 0; first_row < section.ids.size();) {
      const auto ids =
          section.ids.subspan(first_row, std::min(section.ids.size() - first_row, lookup.get_free_count()));
      lookup.add_run(*table, ids, accessed_bytes, {section.get_value_bytes().data() + first_row * stride, stride});
      runs.push_back({section, *table, first_row});
      first_row += ids.size();
      if (lookup.get_free_count() == 0) visit_batch();
    }
  });
  visit_batch();
}

}  // namespace chainps
