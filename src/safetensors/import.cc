#include "safetensors/import.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <deque>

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

/// One table's import, with the table that it assigns to.
struct ImportTarget {
  const TableImport& table_import;
  Table table;
};

/// The imports in the order of their assignment.
struct ImportPhases {
  std::vector<ImportTarget> new_tables;    // Those that are not in `small_tables`.
  std::vector<ImportTarget> small_tables;  // With at most kImportBatchElements in total.
  std::vector<ImportTarget> large_tables;  // The other existing ones.
};

ImportPhases divide_imports(const ImportPlan& plan, std::span<const Table> tables) {
  ImportPhases phases;
  uint64_t small_element_count = 0;
  for (size_t index = 0; index < tables.size(); ++index) {
    const TableImport& table_import = plan.imports[index];
    const uint64_t element_count = table_import.get_row_count() * table_import.spec.dim;
    const bool is_small = small_element_count + element_count <= kImportBatchElements;
    if (is_small) small_element_count += element_count;
    auto& existing_tables = is_small ? phases.small_tables : phases.large_tables;
    (table_import.is_new_table ? phases.new_tables : existing_tables).push_back({table_import, tables[index]});
  }
  return phases;
}

/// Stores each missing row with its initial value. The identity transform changes no value or optimizer state, and
/// so erases no concurrent push.
void create_missing_rows(Client& client, const TensorReader& reader, const ImportTarget& target) {
  const uint64_t dim = target.table_import.spec.dim;
  const uint64_t batch_row_count = kImportBatchElements / (2 * dim);
  std::vector<float> coefficients(2 * dim * batch_row_count, -0.0F);  // An offset of +0 would turn -0 into +0.
  for (uint64_t index = 0; index < batch_row_count; ++index) std::fill_n(&coefficients[2 * dim * index], dim, 1.0F);
  for (uint64_t row_index = 0; row_index < target.table_import.get_row_count(); row_index += batch_row_count) {
    const std::vector<uint64_t> ids = target.table_import.read_ids(reader, row_index, batch_row_count);
    client.push({{target.table, ids, std::span(coefficients).first(2 * dim * ids.size()), {}, WriteKind::kTransform}});
  }
}

void assign_in_batches(Client& client, const TensorReader& reader, std::span<const ImportTarget> targets) {
  for (const ImportTarget& target : targets) {
    for_each_batch(reader, target.table_import,
                   [&](const ImportBatch& batch) { client.assign({{target.table, batch.ids, batch.values}}); });
  }
}

/// Each of `targets` must have at most one batch.
void assign_atomically(Client& client, const TensorReader& reader, std::span<const ImportTarget> targets) {
  std::deque<ImportBatch> batches;
  std::vector<TablePush> pushes;
  for (const ImportTarget& target : targets) {
    for_each_batch(reader, target.table_import, [&](const ImportBatch& batch) {
      batches.push_back(batch);
      pushes.push_back({target.table, batches.back().ids, batches.back().values});
    });
  }
  if (!pushes.empty()) client.assign(pushes);
}

}  // namespace

void import_tensors(Client& client, const TensorReader& reader, const ImportOptions& options,
                    const std::function<StatusResponse()>& fetch_memory_status,
                    const std::function<void(const std::string&)>& report) {
  std::vector<TableSpec> existing_tables;
  for (const Table& table : client.list_tables()) existing_tables.push_back(table.get_spec());
  const ImportPlan plan = plan_import(reader, existing_tables, options);
  check_cluster_capacity(reader, plan, fetch_memory_status());
  for (const TableImport& table_import : plan.imports) {
    check_finite_values(reader, table_import);
    check_distinct_ids(reader, table_import);
  }
  client.sync();
  check_free_memory(client, reader, plan, fetch_memory_status(), /*are_tables_created=*/false);
  for (const auto& [key, reason] : plan.skipped_tensors) report(fmt::format("Skipped {:?}, because {}.", key, reason));

  std::vector<Table> tables;
  bool has_changed_existing_table = false;
  try {
    for (const TableImport& table_import : plan.imports) tables.push_back(client.create_table(table_import.spec));
    if (std::ranges::any_of(plan.imports, &TableImport::is_new_table))
      check_free_memory(client, reader, plan, fetch_memory_status(), /*are_tables_created=*/true);
    // Invariant: no push after the first change of an existing table's values creates a row. Workers may take the free
    // memory at any time.
    const ImportPhases phases = divide_imports(plan, tables);
    for (const ImportTarget& target : phases.large_tables) create_missing_rows(client, reader, target);
    assign_in_batches(client, reader, phases.new_tables);
    assign_atomically(client, reader, phases.small_tables);
    client.flush();
    has_changed_existing_table = true;
    assign_in_batches(client, reader, phases.large_tables);
    client.flush();
  } catch (const Error& error) {
    if (has_changed_existing_table || error.get_code() != StatusCode::kResourceExhausted) {
      throw_error(error.get_code(), "the import stopped and must be repeated: {}", error.get_status().message);
    }
    // Invariant: an import drops no table, not even an empty one that it has created. A worker may push to it at any
    // time.
    std::vector<std::string> new_names;
    for (const TableImport& table_import : std::span(plan.imports).first(tables.size())) {
      if (table_import.is_new_table) new_names.push_back(table_import.spec.name);
    }
    throw_error(error.get_code(),
                "the import stopped and must be repeated: {}. It changed no value of an earlier table, and keeps the "
                "tables that it has created: {}",
                error.get_status().message, new_names);
  }
  for (const TableImport& table_import : plan.imports) {
    report(fmt::format("Imported {} {} into {:?}.", table_import.get_row_count(),
                       table_import.spec.tensor_shape.empty() ? "rows" : "blocks", table_import.spec.name));
  }
}

}  // namespace chainps
