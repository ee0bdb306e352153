#pragma once

#include <cstdint>

#include "ring/cluster_map.h"

namespace chainps {

inline constexpr uint32_t kSnapshotRankCount = 5;

/// Returns when `server` writes its replica of `range`, relative to its other replicas: lower ranks come first.
///
///   0     It heads the planned chain.
///   1     It takes the place of that server, which is neither a member nor a former member.
///   2     It takes the place of a former member, which may have saved the range itself.
///   3, 4  Further copies.
///
/// Invariant: a range has exactly one member of rank 0 to 2, its *first writer*, and those are spread evenly over the
/// servers. A third of the servers' writes therefore puts every range on a disk, or up to two thirds of a pair's.
///
/// Invariant: a first writer remains one when other members leave. Servers that stop together do so in different
/// epochs, and each would otherwise leave the range to another.
uint32_t compute_snapshot_rank(const RangeConfig& range, ServerId server);

inline bool is_first_writer(const RangeConfig& range, ServerId server) {
  return compute_snapshot_rank(range, server) <= 2;
}

}  // namespace chainps
