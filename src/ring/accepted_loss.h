#pragma once

#include <algorithm>

#include "ring/cluster_map.h"

namespace chainps {

/// Whether `range`, which has no member, may be rebuilt without some of its acknowledged pushes. That is so once an
/// operator has removed every member of its last serving epoch, which needs --accept-data-loss. Only a range that was
/// kept in files, by disk durability or a synced epoch, is rolled back like this; another is reported lost.
inline bool is_loss_accepted(const ClusterMap& map, const RangeConfig& range) {
  const auto is_removed = [&](ServerId server) { return map.is_removed(server); };
  if (map.durability == Durability::kMemory) {
    return !range.joiner_history.empty() && !range.joiner_history.back().synced_members.empty() &&
           std::ranges::all_of(range.joiner_history.back().synced_members, is_removed);
  }
  return !range.former_members.empty() &&
         std::ranges::all_of(range.former_members, [&](const FormerMember& former_member) {
           return former_member.eviction_epoch < range.former_members.back().eviction_epoch ||
                  is_removed(former_member.server);
         });
}

}  // namespace chainps
