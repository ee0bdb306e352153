#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "ring/cluster_map.h"

namespace chainps {

inline constexpr uint32_t kSnapshotRankCount = 4;

/// Returns when `server` writes its replica of `range`, relative to its other replicas: lower ranks come first.
///
/// Invariant: a range has exactly one member of rank 0 or 1, and those are spread evenly over the servers. A third of
/// the servers' writes therefore puts every range on a disk, or up to two thirds of a pair's. Rank 0 follows the
/// planned chain, so it does not change while servers that stop together leave the chain one after another.
inline uint32_t compute_snapshot_rank(const RangeConfig& range, ServerId server) {
  if (!range.has_member(server)) return kSnapshotRankCount - 1;
  std::vector<ServerId> members = range.members;
  if (!range.planned_chain.empty() && range.has_member(range.planned_chain.front())) {
    if (range.planned_chain.front() == server) return 0;
    std::erase(members, range.planned_chain.front());
  } else {
    std::ranges::sort(members);
    const auto first_writer = members.begin() + static_cast<ptrdiff_t>(to_underlying(range.id) % members.size());
    if (*first_writer == server) return 1;
    members.erase(first_writer);
  }
  return members.front() == server ? 2 : 3;
}

}  // namespace chainps
