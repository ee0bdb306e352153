#pragma once

#include "membership/decision/map_decision.h"
#include "membership/detection/server_view.h"

// Decides whether an evicted server that has returned takes its ranges back. These choices affect only the cost of a
// repair: the tail itself decides whether a joiner gets its replay log or its rows.
namespace chainps {

/// Returns the bytes of rows that a new epoch of `range` could make its joiners discard.
uint64_t count_copied_bytes(const RangeConfig& range, const ServerViews& servers);

/// Returns the former members for which every member has a replay log that is no longer than the rest of the copy.
CatchUpCandidates find_catch_up_candidates(const ClusterMap& map, const ServerViews& servers);

/// Call it when `server` is readmitted as a spare. It takes its tokens back from the server that replaced it, unless
/// that one has completed as many ranges as `server` can catch up on.
void return_tokens(MapDecision& decision, ServerId server, const CatchUpCandidates& candidates);

}  // namespace chainps
