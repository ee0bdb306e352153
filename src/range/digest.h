#pragma once

#include "range/range_state.h"

namespace chainps {

/// Hashes the slice of `state` at `cursor`. The first slice is everything but the rows; each other one is up to about
/// a megabyte of one table's records.
DigestReply compute_digest(const RangeState& state, const DigestCursor& cursor, ServerId server);

}  // namespace chainps
