#pragma once

#include "membership/decision/map_decision.h"

// A merge of adjacent ranges with the same members takes three maps.
//
//  1. Seal: in a new epoch, the heads append nothing. Each member applies the whole log, and reports its index.
//  2. Merge: one range replaces the parts. Each member merges its replicas when it adopts that map or a later one, and
//     a rebuild merges their files. The parts are final, so all get the same result.
//  3. Once every member has merged, and needs no file of a part, the map forgets the parts.
//
// Any other new epoch ends a seal, and nothing has changed then.
namespace chainps {

/// `is_seal_overdue`: the map has not changed for so long that a sealed range gives up its merge.
MergeReports collect_merge_reports(const ClusterMap& map, const ServerViews& servers, bool is_seal_overdue);

/// Call it after all other changes to `decision`, whose map follows `previous`.
void advance_merges(MapDecision& decision, const ClusterMap& previous, const Observations& observations);

/// Whether some ranges are sealed, or could be.
bool has_due_merge(const ClusterMap& map);

}  // namespace chainps
