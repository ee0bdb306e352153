#pragma once

#include <string_view>

#include "membership/detection/server_view.h"

namespace chainps {

/// The hop at which a range's entries or acknowledgements have stopped.
struct StallDiagnosis {
  ServerId receiver{};
  ServerId sender{};         // Equals `receiver` if no other server is involved.
  std::string_view symptom;  // Follows the name of `receiver` in a sentence.
};

/// Compares the reports of the participants of `range`, which has members and makes no progress.
StallDiagnosis diagnose_stall(const RangeConfig& range, const ServerViews& servers);

/// Whether every participant of `range` is heard within `delay_limit`, and neither its disk nor its links delay
/// anything for that long. Overload cannot explain a stall of such a range.
bool has_short_queues(const RangeConfig& range, const ServerViews& servers, Duration delay_limit, TimePoint now);

}  // namespace chainps
