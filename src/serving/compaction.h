#pragma once

#include "safetensors/export.h"

namespace chainps {

/// Writes the full export that equals `locations`, which are a full export and its consecutive deltas, all written with
/// `options`. It holds only their ids in memory, and calls `before_read` for each few megabytes. Throws Error.
ExportSummary compact_exports(const std::vector<std::string>& locations, const std::string& output_location,
                              const ExportOptions& options, const std::function<void()>& before_read);

}  // namespace chainps
