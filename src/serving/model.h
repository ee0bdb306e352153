#pragma once

#include <map>
#include <memory>

#include "safetensors/header.h"
#include "serving/row_map.h"

namespace chainps {

/// The values of a checkpoint, an export or a delta, in memory.
struct Model {
  ExportOrigin origin;
  std::vector<TableSpec> source_tables;  // Includes those that were not selected.
  std::map<std::string, std::unique_ptr<RowMap>> tables;

  [[nodiscard]] bool is_delta() const { return origin.parent != CheckpointId{}; }
  [[nodiscard]] std::vector<std::string> list_table_names() const;
  /// Applies the changes since this model's checkpoint, or throws and changes nothing. If this model is a delta, it
  /// then has the changes of both. `delta` receives the rows that are no longer needed.
  void apply_delta(Model& delta);
};

}  // namespace chainps
