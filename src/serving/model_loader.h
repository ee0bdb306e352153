#pragma once

#include <map>
#include <memory>
#include <stop_token>

#include "safetensors/header.h"
#include "safetensors/table_selection.h"
#include "serving/row_map.h"

namespace chainps {

/// The values of a checkpoint or an export, in memory.
struct Model {
  ExportOrigin origin;
  std::vector<TableSpec> source_tables;  // Includes those that were not selected.
  std::map<std::string, std::unique_ptr<RowMap>> tables;
};

// These read on several threads, and throw Error.

Model load_checkpoint(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token);
/// `location` is a path that TensorReader accepts.
Model load_export(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token);

}  // namespace chainps
