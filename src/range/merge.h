#pragma once

#include <memory>
#include <span>

#include "range/range_log.h"

namespace chainps {

struct LogPart {
  RangeLog* log = nullptr;
  Arc arc;
};

/// Returns the log of the range that replaces `parts`, which are adjacent, in ring order, and retain no entry. It takes
/// their rows without copying them, and continues after the highest of their indexes.
///
/// Invariant: the result depends only on the replicated state of the parts, so members may merge at different times,
/// and a rebuild from their files.
std::unique_ptr<RangeLog> merge_logs(MemorySource& memory, std::span<const LogPart> parts);

}  // namespace chainps
