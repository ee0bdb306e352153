#pragma once

#include <array>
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

inline constexpr uint32_t kIdleTimeVersion = 5;

/// The body of kAdvanceTime: the decisions that depend on the head's clock, its row counts or the members' memory.
struct TimeEntry {
  bool advances_time = false;  // By one second.
  bool is_creation_suspended = false;
  std::vector<RowEviction> evictions;
  std::vector<TableId> counter_resets;  // These tables forget all their push counters.
  uint32_t idle_seconds = 0;            // Since kIdleTimeVersion: further seconds, in which the range has had no write.

  static constexpr std::array kEarlierFieldCounts = {4, 4, 4, 4};
};

}  // namespace chainps
