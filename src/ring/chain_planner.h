#pragma once

#include <functional>
#include <map>

#include "ring/cluster_map.h"

namespace chainps {

/// The largest share of the ring that each server has memory for. Lacks the servers that have enough for any change.
using ShareLimits = std::map<ServerId, double>;

/// A plan is even if no server has more than this multiple of its target share.
inline constexpr double kMaxShareRatio = 1.1;
/// The part of its ShareLimits up to which a server takes more than an even share, so that chains span more failure
/// domains. The first server of a returning rack would otherwise fill up, and refuse new rows for all its ranges.
inline constexpr double kMaxDomainFillFraction = 0.7;

/// Whether a server that has `share` may take `added_share` for the sake of its failure domain, given the memory.
inline bool may_fill_for_domain(double share, double added_share, double share_limit, double even_share,
                                double fill_fraction = kMaxDomainFillFraction) {
  return share <= even_share * (1 + 1e-6) || share + added_share <= fill_fraction * share_limit;
}

struct PlanOptions {
  ShareLimits share_limits;
  double domain_fill_fraction = kMaxDomainFillFraction;
  std::function<bool(const RangeConfig&)> can_split = [](const RangeConfig&) { return false; };
};

/// Revises the planned chains of `map`, and moves no replica. In order of priority:
///
///  1. The chains have only servers of `map.ring`, which has at least replica_count.
///  2. Each chain spans as many failure domains as possible.
///  3. Each server has at most kMaxShareRatio times its target share: see compute_target_shares().
///  4. Few ranges are split, since each split adds a message to every later step.
///  5. Few bytes are copied, and servers get few new neighbours, over which their writes would batch less.
///
/// Only serving servers get further replicas. Returns false if `can_split` has prevented an even plan.
bool plan_chains(ClusterMap& map, const PlanOptions& options);

}  // namespace chainps
