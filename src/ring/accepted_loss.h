#pragma once

#include <algorithm>

#include "ring/cluster_map.h"

namespace chainps {

/// Whether `range`, which has no member, may be rebuilt without some of its acknowledged pushes. That is so once an
/// operator has removed every member of its last serving epoch, which needs --accept-data-loss. Only a range that was
/// kept in files is rolled back like this; another is reported lost.
inline bool is_loss_accepted(const ClusterMap& map, const RangeConfig& range) {
  return !range.former_members.empty() &&
         std::ranges::all_of(range.former_members, [&](const FormerMember& former_member) {
           return former_member.eviction_epoch < range.former_members.back().eviction_epoch ||
                  (map.is_removed(former_member.server) && map.durability == Durability::kDisk);
         });
}

}  // namespace chainps
