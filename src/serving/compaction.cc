#include "serving/compaction.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "serving/exported_table.h"

namespace chainps {
namespace {

/// Each export is one range, with the rows that no later one replaces or deletes.
///
/// The rows are decoded and encoded again, which changes no bit for any ValueType.
class CompactedRows final : public RowSource {
 public:
  CompactedRows(const std::vector<std::string>& locations, const std::function<void()>& before_read)
      : locations_(locations), before_read_(before_read), are_rows_current_(locations.size()) {
    const SafetensorsHeader header = TensorReader(locations.back()).get_header();
    plan_ = {.origin = {header.origin.checkpoint, {}, header.origin.unix_time_s}, .range_count = locations.size()};
    for (const TableSpec& spec : header.tables) plan_.tables.push_back({header.table_ids.at(spec.name), spec});
    select_rows(header.origin.checkpoint);
  }

  [[nodiscard]] ExportPlan get_plan() const override { return plan_; }

  void scan_range(size_t range_index, const CountSink& count_sink, const DeletionSink& /*deletion_sink*/) override {
    for (const auto& [table, is_current] : are_rows_current_[range_index]) {
      count_sink(*table, std::ranges::count(is_current, true));
    }
  }

  void read_range(size_t range_index, const RecordSink& sink) override {
    const TensorReader reader(locations_[range_index]);
    std::vector<std::byte> records;
    for (const auto& [table, is_current] : are_rows_current_[range_index]) {
      const ExportedTable rows(reader, table->spec);
      const size_t record_bytes = get_record_bytes(table->spec);
      for_each_batch(rows, table->spec.dim * sizeof(float), [&](uint64_t first_index, std::span<const uint64_t> ids) {
        const ExportedTable::Values values = rows.read_values(first_index, ids.size());
        records.resize(std::max(records.size(), ids.size() * record_bytes));
        std::byte* record = records.data();
        for (size_t index = 0; index < ids.size(); ++index) {
          if (!is_current.at(first_index + index)) continue;
          std::memcpy(record, &ids[index], sizeof(uint64_t));
          decode_row(rows.get_type(), values.elements.data() + index * rows.get_row_bytes(),
                     values.scales.empty() ? 1 : values.scales[index],
                     {reinterpret_cast<float*>(record + sizeof(uint64_t)), table->spec.dim});
          record += record_bytes;
        }
        sink(*table, {records.data(), record});
      });
    }
  }

 private:
  void select_rows(CheckpointId checkpoint) {
    std::map<TableId, boost::unordered_flat_set<uint64_t>> decided_ids;
    for (size_t range_index = locations_.size(); range_index-- > 0;) {
      const TensorReader reader(locations_[range_index]);
      const SafetensorsHeader& header = reader.get_header();
      if (std::exchange(checkpoint, header.origin.parent) != header.origin.checkpoint ||
          (checkpoint == CheckpointId{}) != (range_index == 0)) {
        throw_error(StatusCode::kDataLoss, "{} has the files of another version", locations_[range_index]);
      }
      for (const TableRecord& table : plan_.tables) {
        const auto entry = header.table_ids.find(table.spec.name);
        if (entry == header.table_ids.end() || entry->second != table.id) continue;
        const ExportedTable rows(reader, table.spec);
        boost::unordered_flat_set<uint64_t>& ids = decided_ids[table.id];
        std::vector<bool>& is_current = are_rows_current_[range_index][&table];
        for_each_batch(rows, sizeof(uint64_t), [&](uint64_t /*first_index*/, std::span<const uint64_t> batch) {
          for (const uint64_t id : batch)
            is_current.push_back(range_index == 0 ? !ids.contains(id) : ids.insert(id).second);
        });
        for (const uint64_t id : rows.read_deleted_ids()) ids.insert(id);
      }
    }
  }

  void for_each_batch(const ExportedTable& rows, size_t row_bytes,
                      const std::function<void(uint64_t first_index, std::span<const uint64_t> ids)>& visitor) const {
    constexpr size_t kBatchBytes = 4 * kMiB;
    std::vector<uint64_t> ids;
    for (uint64_t index = 0; index < rows.get_row_count(); index += ids.size()) {
      before_read_();
      ids.resize(std::min(kBatchBytes / row_bytes, rows.get_row_count() - index));
      rows.read_ids(index, ids);
      visitor(index, ids);
    }
  }

  const std::vector<std::string>& locations_;
  const std::function<void()>& before_read_;
  ExportPlan plan_;
  std::vector<std::map<const TableRecord*, std::vector<bool>>> are_rows_current_;  // By export, table and row.
};

}  // namespace

ExportSummary compact_exports(const std::vector<std::string>& locations, const std::string& output_location,
                              const ExportOptions& options, const std::function<void()>& before_read) {
  CompactedRows rows(locations, before_read);
  return export_rows(rows, output_location, options);
}

}  // namespace chainps
