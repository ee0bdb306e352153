#include "serving/model_loader.h"

#include "checkpoint_tools/directory.h"
#include "os/parallel.h"
#include "serving/exported_table.h"

namespace chainps {
namespace {

constexpr size_t kMaxLoadThreadCount = 8;
constexpr uint64_t kLoadBatchBytes = kMiB;

void insert_rows(RowMap& table, const RowMap::Batch& batch, std::string_view location,
                 const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "loading {} was interrupted", location);
  if (table.try_insert_rows(batch)) return;
  throw_error(StatusCode::kDataLoss, "{} has an id of table {:?} more than once", location, table.get_spec().name);
}

std::unique_ptr<RowMap> load_table(const TensorReader& reader, TableId id, const TableSpec& spec,
                                   const std::stop_token& stop_token) {
  const ExportedTable rows(reader, spec);
  auto table = std::make_unique<RowMap>(id, spec, rows.get_type());
  const uint64_t row_count = rows.get_row_count();
  const uint64_t batch_row_count = kLoadBatchBytes / sizeof(float) / spec.dim;
  // Each thread takes a contiguous share of the rows, and so its own partitions.
  const auto load_share = [&](size_t thread_index, size_t thread_count) {
    const uint64_t end_index = row_count * (thread_index + 1) / thread_count;
    std::vector<uint64_t> ids;
    for (uint64_t index = row_count * thread_index / thread_count; index < end_index; index += ids.size()) {
      ids.resize(std::min(batch_row_count, end_index - index));
      rows.read_ids(index, ids);
      const ExportedTable::Values values = rows.read_values(index, ids.size());
      insert_rows(*table, {ids, values.elements.data(), rows.get_row_bytes(), values.scales}, reader.get_location(),
                  stop_token);
    }
  };
  row_count <= batch_row_count ? load_share(0, 1) : run_in_parallel(kMaxLoadThreadCount, load_share);
  table->add_deleted_ids(rows.read_deleted_ids());
  return table;
}

}  // namespace

Model load_checkpoint(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token) {
  const CheckpointDirectory checkpoint(location);
  const Manifest& manifest = checkpoint.get_manifest();
  Model model{{.checkpoint = manifest.id, .unix_time_s = manifest.unix_time_s}};
  for (const TableRecord& table : manifest.tables) {
    model.source_tables.push_back(table.spec);
    if (!selection.contains_table(table.spec)) continue;
    model.tables[table.spec.name] = std::make_unique<RowMap>(table.id, table.spec, ValueType::kFloat32);
  }
  selection.check_names(model.source_tables, location);
  checkpoint.process_ranges([&](const auto& take_index) {
    std::vector<uint64_t> ids;
    const RecordSink insert_records = [&](const TableRecord& table, std::span<const std::byte> records) {
      const auto entry = model.tables.find(table.spec.name);
      if (entry == model.tables.end()) return;
      const size_t record_bytes = get_record_bytes(table.spec);
      ids.clear();
      for_each_record(record_bytes, records, [&](uint64_t id, auto /*record*/) { ids.push_back(id); });
      insert_rows(*entry->second, {ids, records.data() + sizeof(uint64_t), record_bytes}, location, stop_token);
    };
    while (const auto range_index = take_index()) checkpoint.open_range(*range_index).read_rows(insert_records);
  });
  return model;
}

Model load_export(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token) {
  const TensorReader reader(location);
  const SafetensorsHeader& header = reader.get_header();
  if (!header.is_export) {
    throw_error(StatusCode::kInvalidArgument, "{} defines no tables, because 'chainps export' has not written it",
                reader.get_location());
  }
  Model model{header.origin, header.tables};
  for (const TableSpec& spec : header.tables) {
    if (!selection.contains_table(spec)) continue;
    const auto id = header.table_ids.find(spec.name);
    // The exports of 0.3.0 and earlier have no ids, and the PyTorch modules tell tables apart by them.
    const TableId table_id = id != header.table_ids.end() ? id->second : static_cast<TableId>(model.tables.size() + 1);
    model.tables[spec.name] = load_table(reader, table_id, spec, stop_token);
  }
  return model;
}

}  // namespace chainps
