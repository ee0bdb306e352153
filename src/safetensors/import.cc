#include "safetensors/import.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/value_check.h"
#include "wire/row_records.h"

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
    batch.ids.resize(std::min(kImportBatchElements / dim, row_count - batch.first_row_index));
    std::iota(batch.ids.begin(), batch.ids.end(), batch.first_row_index);
    if (source.ids_key) reader.read_ids(*source.ids_key, batch.first_row_index, batch.ids);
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

/// Takes 8 bytes of memory per row. The ids of an export, which may be billions, are distinct by construction.
void check_distinct_ids(const TensorReader& reader, const TableImport& table_import) {
  const std::optional<std::string>& key = table_import.source.ids_key;
  if (!key || reader.get_header().is_export || table_import.get_row_count() == 0) return;
  std::vector<uint64_t> ids(table_import.get_row_count());
  reader.read_ids(*key, 0, ids);
  std::ranges::sort(ids);
  if (const auto duplicate = std::ranges::adjacent_find(ids); duplicate != ids.end()) {
    reject_tensor(reader, *key, fmt::format("has the id {} more than once", *duplicate));
  }
}

void check_capacity(const TensorReader& reader, const ImportPlan& plan, uint64_t capacity_bytes) {
  uint64_t byte_count = 0;
  for (const TableImport& table_import : plan.imports) {
    byte_count += table_import.get_row_count() * get_record_bytes(table_import.spec);
  }
  if (byte_count <= capacity_bytes) return;
  throw_error(
      StatusCode::kResourceExhausted,
      "the rows of {} need {} bytes with their optimizer state, but the servers' --memory-limit allows at most {}",
      reader.get_path().native(), byte_count, capacity_bytes);
}

/// Returns the line to report.
std::string assign_table(Client& client, const TensorReader& reader, const TableImport& table_import) {
  const TableSpec& spec = table_import.spec;
  const Table table = client.create_table(spec);
  for_each_batch(reader, table_import,
                 [&](const ImportBatch& batch) { client.assign({{table, batch.ids, batch.values}}); });
  return fmt::format("Imported {} {} into {:?}.", table_import.get_row_count(),
                     spec.tensor_shape.empty() ? "rows" : "blocks", spec.name);
}

}  // namespace

void import_tensors(Client& client, const TensorReader& reader, const ImportOptions& options, uint64_t capacity_bytes,
                    const std::function<void(const std::string&)>& report) {
  std::vector<TableSpec> existing_tables;
  for (const Table& table : client.list_tables()) existing_tables.push_back(table.get_spec());
  ImportPlan plan = plan_import(reader, existing_tables, options);
  check_capacity(reader, plan, capacity_bytes);
  for (const TableImport& table_import : plan.imports) {
    check_finite_values(reader, table_import);
    check_distinct_ids(reader, table_import);
  }
  for (const auto& [key, reason] : plan.skipped_tensors) report(fmt::format("Skipped {:?}, because {}.", key, reason));

  // New tables come first: they need the most memory, and only their import can be undone.
  std::ranges::stable_partition(plan.imports, &TableImport::is_new_table);
  for (size_t index = 0; index < plan.imports.size(); ++index) {
    const TableImport& table_import = plan.imports[index];
    try {
      report(assign_table(client, reader, table_import));
    } catch (const Error& error) {
      if (!table_import.is_new_table || error.get_code() != StatusCode::kResourceExhausted) {
        throw_error(error.get_code(), "the import stopped in table {:?} and must be repeated: {}",
                    table_import.spec.name, error.get_status().message);
      }
      for (const TableImport& started : std::span(plan.imports).first(index + 1)) client.drop_table(started.spec.name);
      throw_error(error.get_code(), "the import was undone: {}", error.get_status().message);
    }
  }
  client.flush();
}

}  // namespace chainps
