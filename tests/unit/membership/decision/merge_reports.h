#pragma once

#include "membership/detection/observations.h"

namespace chainps {

/// Adds what the members report once they have followed each step of a merge in `map`.
inline void add_merge_reports(const ClusterMap& map, Observations& observations) {
  for (const RangeConfig& range : map.ranges) {
    if (!range.merged_parts.empty()) observations.merge_reports.completed_merges.insert(range.id);
    if (!range.is_sealed) continue;
    observations.merge_reports.sealed_indexes[range.id] = LogIndex{1};
    for (const ServerId member : range.members)
      observations.reports.insert({range.id, range.epoch, member, ReplicaPhase::kSealed});
  }
}

}  // namespace chainps
