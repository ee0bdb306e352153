#pragma once

#include "range/range_state.h"

namespace chainps {

/// Answers kDigest for the slice of `state` at `cursor`. The first slice is everything but the rows; each other one is
/// up to about a megabyte of one table's records.
Outcome compute_digest(const RangeState& state, const RowCursor& cursor, ServerId server);

}  // namespace chainps
