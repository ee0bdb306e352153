#pragma once

#include <cstdint>
#include <vector>

#include "wire/table_record.h"

namespace chainps {

/// Expires the rows of `table` whose WriteRank is below `cutoff`, unless the table has been altered since `version`.
struct RowEviction {
  TableId table{};
  DefinitionVersion version = 0;
  uint64_t cutoff = 0;
};

/// The body of kAdvanceTime: the decisions that depend on the head's clock, its row counts or the members' memory.
struct TimeEntry {
  bool advances_time = false;  // By one second.
  bool is_creation_suspended = false;
  std::vector<RowEviction> evictions;
  std::vector<TableId> counter_resets;  // These tables forget all their push counters.
};

}  // namespace chainps
