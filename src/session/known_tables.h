#pragma once

#include <map>

#include "base/buffer.h"
#include "wire/table_record.h"

namespace chainps {

/// The latest definition that a client has seen of each table.
class KnownTables {
 public:
  void add_table(const TableRecord& table);
  [[nodiscard]] const TableRecord* find_table(TableId table) const;
  /// Makes the gradients of a kStage request name the latest definitions, and their default learning rates.
  void update_fragment(const Buffer& fragment) const;

 private:
  std::map<TableId, TableRecord> tables_;
  bool has_altered_table_ = false;
};

}  // namespace chainps
