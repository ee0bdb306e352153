#pragma once

#include <map>
#include <vector>

#include "base/buffer.h"
#include "wire/table_record.h"

namespace chainps {

/// The part of a push whose learning rate follows the alterations of its table.
struct ScaledPart {
  TableId table{};
  float learning_rate = 0;
  LearningRateScale scale;
};
using ScaledParts = std::vector<ScaledPart>;

/// The latest definition that a client has seen of each table.
class KnownTables {
 public:
  void add_table(const TableRecord& table);
  [[nodiscard]] const TableRecord* find_table(TableId table) const;
  /// Makes the gradients of a kStage request name the latest definitions, and follow their learning rates.
  void update_fragment(const Buffer& fragment, const ScaledParts& scaled_parts = {}) const;

 private:
  std::map<TableId, TableRecord> tables_;
  bool has_altered_table_ = false;
};

}  // namespace chainps
