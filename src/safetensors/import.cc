#include "safetensors/import.h"

#include <algorithm>
#include <cmath>

#include "base/value_check.h"
#include "safetensors/import_memory.h"

namespace chainps {
namespace {

constexpr uint64_t kImportBatchElements = 4 * kMiB;

struct ImportBatch {
  uint64_t first_row_index = 0;
  std::vector<uint64_t> ids;
  std::vector<float> values;  // The last block of a dense tensor is padded with zeros.
};

void for_each_batch(const TensorReader& reader, const TableImport& table_import,
                    const std::function<void(const ImportBatch&)>& visitor) {
  const ImportSource& source = table_import.source;
  const uint64_t dim = table_import.spec.dim;
  const uint64_t row_count = table_import.get_row_count();
  for (ImportBatch batch; batch.first_row_index < row_count; batch.first_row_index += batch.ids.size()) {
    batch.ids = table_import.read_ids(reader, batch.first_row_index, kImportBatchElements / dim);
    batch.values.assign(batch.ids.size() * dim, 0);
    const uint64_t first_element_index = batch.first_row_index * dim;
    const uint64_t element_count = std::min(batch.values.size(), table_import.element_count - first_element_index);
    reader.read_values(source.values_key, first_element_index, std::span(batch.values).first(element_count));
    visitor(batch);
  }
}

void check_finite_values(const TensorReader& reader, const TableImport& table_import) {
  for_each_batch(reader, table_import, [&](const ImportBatch& batch) {
    if (const std::optional<size_t> index = find_invalid_value(batch.values, INFINITY)) {
      reject_tensor(reader, table_import.source.values_key,
                    fmt::format("has the float32 value {} at element {}; NaN and infinity are invalid",
                                batch.values[*index], batch.first_row_index * table_import.spec.dim + *index));
    }
  });
}

/// Takes 8 bytes of memory per row, up to about 1 GiB. More ids are divided by their hash, and read once per part.
void check_distinct_ids(const TensorReader& reader, const TableImport& table_import) {
  constexpr uint64_t kMaxPartIdCount = kGiB / sizeof(uint64_t);
  const std::optional<std::string>& key = table_import.source.ids_key;
  const uint64_t row_count = table_import.get_row_count();
  const uint64_t part_count = key ? (row_count + kMaxPartIdCount - 1) / kMaxPartIdCount : 0;
  std::vector<uint64_t> ids;
  for (uint64_t part_index = 0; part_index < part_count; ++part_index) {
    ids.clear();
    ids.reserve(row_count / part_count + kMiB);
    for (uint64_t row_index = 0; row_index < row_count; row_index += kImportBatchElements) {
      std::ranges::copy_if(table_import.read_ids(reader, row_index, kImportBatchElements), std::back_inserter(ids),
                           [&](uint64_t id) { return mix_bits(id) % part_count == part_index; });
    }
    std::ranges::sort(ids);
    if (const auto duplicate = std::ranges::adjacent_find(ids); duplicate != ids.end()) {
      reject_tensor(reader, *key, fmt::format("has the id {} more than once", *duplicate));
    }
  }
}

/// Returns the line to report.
std::string assign_table(Client& client, const TensorReader& reader, const TableImport& table_import,
                         const Table& table) {
  const TableSpec& spec = table_import.spec;
  for_each_batch(reader, table_import,
                 [&](const ImportBatch& batch) { client.assign({{table, batch.ids, batch.values}}); });
  return fmt::format("Imported {} {} into {:?}.", table_import.get_row_count(),
                     spec.tensor_shape.empty() ? "rows" : "blocks", spec.name);
}

}  // namespace

void import_tensors(Client& client, const TensorReader& reader, const ImportOptions& options,
                    const std::function<StatusResponse()>& fetch_memory_status,
                    const std::function<void(const std::string&)>& report) {
  std::vector<TableSpec> existing_tables;
  for (const Table& table : client.list_tables()) existing_tables.push_back(table.get_spec());
  ImportPlan plan = plan_import(reader, existing_tables, options);
  check_cluster_capacity(reader, plan, fetch_memory_status());
  for (const TableImport& table_import : plan.imports) {
    check_finite_values(reader, table_import);
    check_distinct_ids(reader, table_import);
  }
  for (const auto& [key, reason] : plan.skipped_tensors) report(fmt::format("Skipped {:?}, because {}.", key, reason));

  // New tables come first, because only their import can be undone.
  std::ranges::stable_partition(plan.imports, &TableImport::is_new_table);
  std::vector<Table> tables;
  bool has_changed_existing_table = false;
  try {
    // The range of a row depends on the id of its table, so the memory check needs the new tables.
    for (const TableImport& table_import : plan.imports) tables.push_back(client.create_table(table_import.spec));
    client.sync();
    check_free_memory(client, reader, plan, tables, fetch_memory_status());
    for (size_t index = 0; index < tables.size(); ++index) {
      has_changed_existing_table = !plan.imports[index].is_new_table;
      report(assign_table(client, reader, plan.imports[index], tables[index]));
    }
  } catch (const Error& error) {
    if (has_changed_existing_table || error.get_code() != StatusCode::kResourceExhausted) {
      throw_error(error.get_code(), "the import stopped and must be repeated: {}", error.get_status().message);
    }
    for (const TableImport& table_import : std::span(plan.imports).first(tables.size())) {
      if (table_import.is_new_table) client.drop_table(table_import.spec.name);
    }
    throw_error(error.get_code(), "the import was undone: {}", error.get_status().message);
  }
  client.flush();
}

}  // namespace chainps
