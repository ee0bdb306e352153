#pragma once

#include <optional>
#include <string>
#include <vector>

#include "safetensors/tensor_reader.h"

namespace chainps {

struct ImportOptions {
  /// "KEY" or "KEY=TABLE". If there are any, only these tensors are imported.
  std::vector<std::string> selections;
  /// For the tables that do not exist yet. An export records its own.
  std::optional<Optimizer> optimizer;
};

/// The tensors that hold one table's rows.
struct ImportSource {
  std::string name;  // The key, without the suffix of a sparse table.
  std::string values_key;
  std::optional<std::string> ids_key;  // Without it, the ids are the row numbers.
};

struct TableImport {
  ImportSource source;
  TableSpec spec;
  bool is_new_table = false;
  uint64_t element_count = 0;

  [[nodiscard]] uint64_t get_row_count() const { return (element_count + spec.dim - 1) / spec.dim; }
  /// Returns the ids of at most `max_row_count` consecutive rows.
  [[nodiscard]] std::vector<uint64_t> read_ids(const TensorReader& reader, uint64_t first_row_index,
                                               uint64_t max_row_count) const;
};

struct SkippedTensor {
  std::string key;
  std::string reason;
};

struct ImportPlan {
  std::vector<TableImport> imports;  // Into distinct tables.
  std::vector<SkippedTensor> skipped_tensors;
};

/// Matches the tensors of `reader` with tables, from the headers alone. Throws Error if any tensor does not fit.
///
/// NAME.ids with NAME.values is a sparse table, and so is any other matrix unless its table is defined as dense.
/// Without selections, each tensor is either imported or listed as skipped.
ImportPlan plan_import(const TensorReader& reader, const std::vector<TableSpec>& existing_tables,
                       const ImportOptions& options);

/// Throws kInvalidArgument.
[[noreturn]] void reject_tensor(const TensorReader& reader, std::string_view key, std::string_view reason);

}  // namespace chainps
