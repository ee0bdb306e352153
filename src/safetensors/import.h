#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "chainps/client.h"

namespace chainps {

struct ImportOptions {
  /// If not empty, only these tensors are imported, each into the named table.
  std::map<std::string, std::string> table_names;
  /// For the tables that do not exist yet. An export records its own.
  std::optional<Optimizer> optimizer;
};

/// Assigns the floating-point tensors of a safetensors file to tables, and calls `report` for each with the number of
/// rows. NAME.ids with NAME.values is a sparse table, and so is any other matrix, with its row numbers as ids, unless
/// the table is defined as dense. All shapes are checked before the first row is assigned. Throws Error.
void import_tensors(Client& client, const std::filesystem::path& path, const ImportOptions& options,
                    const std::function<void(const TableSpec&, uint64_t row_count)>& report);

}  // namespace chainps
