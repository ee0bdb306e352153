#include "ring/merge_planner.h"

#include <algorithm>
#include <span>

#include "base/containers.h"
#include "ring/placement.h"

namespace chainps {
namespace {

/// The planner halves shares in floating point, so it may miss the boundary of an earlier split by this much.
constexpr RingPosition kBoundaryTolerance = RingPosition{1} << 20;
/// A plan must save this fraction of the ranges.
constexpr double kMinSaving = 0.1;

struct MergePlan {
  ClusterMap map;
  size_t merged_range_count = 0;
  bool is_even = false;
};

/// Returns the union of `parts`, with the chain for which the fewest rows are copied.
RangeConfig join_ranges(const ClusterMap& map, std::span<const RangeConfig> parts) {
  const auto get_kept_share = [&](const RangeConfig& candidate) {
    double share = 0;
    for (const RangeConfig& part : parts) {
      for (const ServerId server : candidate.planned_chain) {
        if (part.has_member(server) && contains_value(map.ring, server)) share += part.arc.get_share();
      }
    }
    return share;
  };
  RangeConfig range = *std::ranges::max_element(parts, {}, get_kept_share);
  range.arc = {parts.front().arc.first, parts.back().arc.last};
  return range;
}

/// Gives the ranges of `map` the chains of `merged_ranges`. Returns false if that needs a split that is not permitted.
bool try_adopt_chains(ClusterMap& map, std::span<const RangeConfig> merged_ranges, const PlanOptions& options) {
  size_t index = 0;
  for (const RangeConfig& merged : merged_ranges) {
    for (bool is_last = false; !is_last; ++index) {
      const RingPosition last = map.ranges[index].arc.last;
      if (last > merged.arc.last && last - merged.arc.last > kBoundaryTolerance) {
        if (!options.can_split(map.ranges[index]) || map.ranges.size() >= kMaxRangeCount) return false;
        RangeConfig part = split_off_range(map.ranges[index], merged.arc.last, map.allocate_range_id());
        map.ranges.insert(map.ranges.begin() + static_cast<ptrdiff_t>(index), std::move(part));
      }
      RangeConfig& range = map.ranges[index];
      is_last = range.arc.last >= merged.arc.last || merged.arc.last - range.arc.last <= kBoundaryTolerance;
      range.planned_chain = merged.planned_chain;
      range.token_holder = merged.token_holder;
      if (range.boundary != RangeBoundary::kPermanent)
        range.boundary = is_last ? RangeBoundary::kSplit : RangeBoundary::kMerging;
    }
    if (index == map.ranges.size()) return &merged == &merged_ranges.back();
  }
  return false;
}

/// Plans the chains as if the boundaries of kind `weakest_boundary` or above were gone.
std::optional<MergePlan> try_plan_merges(const ClusterMap& map, PlanOptions options, RangeBoundary weakest_boundary) {
  ClusterMap merged = map;
  merged.ranges.clear();
  for (auto first = map.ranges.begin(), last = first; last != map.ranges.end(); ++last) {
    if (last->boundary >= weakest_boundary) continue;
    merged.ranges.push_back(join_ranges(map, {std::exchange(first, last + 1), last + 1}));
  }
  const PlanOptions actual_options = options;
  options.can_split = [&](const RangeConfig& range) {
    const RangeConfig& first_part = map.ranges[map.find_range_index(range.arc.first)];
    return !first_part.arc.contains(range.arc) || actual_options.can_split(first_part);
  };
  MergePlan plan{.map = map, .is_even = plan_chains(merged, options)};
  plan.merged_range_count = merged.ranges.size();
  return try_adopt_chains(plan.map, merged.ranges, actual_options) ? std::optional(std::move(plan)) : std::nullopt;
}

double compute_copied_share(const ClusterMap& map) {
  double share = 0;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.planned_chain) share += range.has_member(server) ? 0 : range.arc.get_share();
  }
  return share;
}

/// The rows of the removed servers are copied anyway, and merges may cost as much again. The allowance beyond that
/// grows with the square of the saving, because a small one is soon split again. See journal/merges.md.
bool is_worth_copies(const MergePlan& plan, const MergePlan& baseline, size_t removed_server_count) {
  const double saving =
      1 - static_cast<double>(plan.merged_range_count) / static_cast<double>(baseline.merged_range_count);
  const double removed_share = static_cast<double>(plan.map.replica_count * removed_server_count) /
                               static_cast<double>(plan.map.ring.size() + removed_server_count);
  const double added_share = compute_copied_share(plan.map) - compute_copied_share(baseline.map);
  return saving >= kMinSaving && added_share <= removed_share + plan.map.replica_count * saving * saving;
}

/// Two full servers that exchange replicas would wait for each other.
bool has_memory_for_all_copies(const ClusterMap& map, const ShareLimits& limits) {
  std::map<ServerId, double> shares;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.members) shares[server] += range.arc.get_share();
    for (const ServerId server : range.planned_chain)
      shares[server] += range.has_member(server) ? 0 : range.arc.get_share();
  }
  return std::ranges::all_of(
      map.ring, [&](ServerId server) { return !limits.contains(server) || shares[server] <= limits.at(server); });
}

MergePlan plan_without_new_merges(const ClusterMap& map, const PlanOptions& options) {
  if (find_element(map.ranges, RangeBoundary::kMerging, &RangeConfig::boundary) != nullptr) {
    if (std::optional<MergePlan> plan = try_plan_merges(map, options, RangeBoundary::kMerging)) return *std::move(plan);
  }
  MergePlan plan{map};
  for (RangeConfig& range : plan.map.ranges) range.boundary = std::min(range.boundary, RangeBoundary::kSplit);
  plan.is_even = plan_chains(plan.map, options);
  plan.merged_range_count = plan.map.ranges.size();
  return plan;
}

}  // namespace

bool plan_chains_and_merges(ClusterMap& map, const PlanOptions& options, size_t removed_server_count) {
  MergePlan plan = plan_without_new_merges(map, options);
  if (removed_server_count > 0 && find_element(map.ranges, RangeBoundary::kSplit, &RangeConfig::boundary) != nullptr) {
    std::optional<MergePlan> other = try_plan_merges(map, options, RangeBoundary::kSplit);
    if (other && other->is_even && is_worth_copies(*other, plan, removed_server_count) &&
        has_memory_for_all_copies(other->map, options.share_limits)) {
      plan = *std::move(other);
    }
  }
  map = std::move(plan.map);
  return plan.is_even;
}

}  // namespace chainps
