#include "serving/published_rows.h"

#include "base/check.h"
#include "base/containers.h"

namespace chainps {

void PublishedRows::begin_version(const CheckpointDirectory& checkpoint) {
  const Manifest& manifest = checkpoint.get_manifest();
  CHAINPS_CHECK(!manifest.parent || manifest.parent->id == last_checkpoint_);
  checkpoint_ = &checkpoint;
  last_checkpoint_ = manifest.id;
  if (!manifest.parent) ranges_.clear();
  assign_ranges(manifest);
}

ExportPlan PublishedRows::get_plan() const {
  const Manifest& manifest = checkpoint_->get_manifest();
  return ExportPlan::describe_checkpoint(manifest, manifest.parent ? manifest.parent->id : CheckpointId{});
}

void PublishedRows::assign_ranges(const Manifest& manifest) {
  std::vector<RangeRows> old_ranges = std::exchange(ranges_, {});
  for (const std::vector<RangeFile>& copies : manifest.ranges) {
    RangeRows& range = ranges_.emplace_back(RangeRows{copies.front().arc});
    for (const TableRecord& table : manifest.tables) {
      if (selection_.contains_table(table.spec)) range.tables.try_emplace(table.id);
    }
  }
  const auto find_range = [this](RingPosition position) -> RangeRows& {
    return *std::ranges::lower_bound(ranges_, position, {}, [](const RangeRows& range) { return range.arc.last; });
  };
  for (RangeRows& old_range : old_ranges) {
    RangeRows& range = find_range(old_range.arc.last);
    for (auto& [table, rows] : std::exchange(old_range.tables, {})) {
      if (!range.tables.contains(table)) continue;
      if (range.arc == old_range.arc) {
        range.tables[table] = std::move(rows);
        continue;
      }
      for (const auto& row : rows.write_times) {
        find_range(get_ring_position(table, row.first)).tables[table].write_times.insert(row);
      }
    }
  }
}

void PublishedRows::scan_range(size_t range_index, const CountSink& count_sink, const DeletionSink& deletion_sink) {
  ranges_[range_index].reader = std::make_unique<RangeReader>(checkpoint_->open_own_file(range_index));
  const RangeReader& reader = *ranges_[range_index].reader;
  std::map<TableId, TableRows>& tables = ranges_[range_index].tables;
  std::map<TableId, TableRows> replaced_tables;
  if (!reader.is_increment()) {
    for (auto& [table, rows] : tables) std::swap(replaced_tables[table], rows);
  }
  std::map<TableId, std::vector<uint64_t>> deleted_ids;
  const auto add_rows = [&](const TableRecord& table, auto records, std::span<const RowTime> write_times) {
    const auto entry = tables.find(table.id);
    if (entry == tables.end()) return;
    const RowTime* write_time = write_times.data();
    for_each_record(get_record_bytes(table.spec), records,
                    [&](uint64_t id, auto /*record*/) { entry->second.write_times[id] = *write_time++; });
    count_sink(table, write_time - write_times.data());
  };
  reader.read_changes(add_rows, [&](const TableRecord& table, std::span<const uint64_t> ids) {
    if (const auto entry = tables.find(table.id); entry != tables.end()) {
      std::ranges::copy_if(ids, std::back_inserter(deleted_ids[table.id]),
                           [&](uint64_t id) { return entry->second.write_times.erase(id) > 0; });
    }
  });
  for (auto& [table, rows] : tables) {
    std::vector<uint64_t>& ids = deleted_ids[table];
    for (const auto& row : replaced_tables[table].write_times) {
      if (!rows.write_times.contains(row.first)) ids.push_back(row.first);
    }
    if (const WriteRank cutoff = reader.get_cutoff(table); std::exchange(rows.cutoff, cutoff) != cutoff) {
      erase_if(rows.write_times, [&, position_function = PositionFunction(table)](const auto& row) {
        const bool has_expired = get_write_rank(row.second, position_function(row.first)) < cutoff;
        if (has_expired) ids.push_back(row.first);
        return has_expired;
      });
    }
    if (!ids.empty()) deletion_sink(*find_element(checkpoint_->get_manifest().tables, table, &TableRecord::id), ids);
  }
}

void PublishedRows::read_range(size_t range_index, const RecordSink& sink) {
  std::exchange(ranges_[range_index].reader, nullptr)
      ->read_changes([&](const TableRecord& table, auto records, auto /*write_times*/) { sink(table, records); },
                     [](const TableRecord& /*table*/, auto /*ids*/) {});
}

}  // namespace chainps
