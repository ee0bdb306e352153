#pragma once

#include "range/table_set.h"

namespace chainps {

/// Adds to `entry` what max_row_count requires of `tables`, which are those of the range with `arc`.
void add_evictions(const TableSet& tables, const Arc& arc, TimeEntry& entry);

}  // namespace chainps
