#include "membership/decision/merge_decision.h"

#include <algorithm>
#include <span>

#include "base/log.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

/// Divides `ranges` into the groups that are to merge. Any other range is a group of its own.
template <class Range>
std::vector<std::span<Range>> list_merge_groups(std::span<Range> ranges) {
  std::vector<std::span<Range>> groups;
  for (auto first = ranges.begin(), last = first; last != ranges.end(); ++last) {
    if (last->boundary != RangeBoundary::kMerging) groups.emplace_back(std::exchange(first, last + 1), last + 1);
  }
  return groups;
}

bool can_merge(const ClusterMap& map, std::span<const RangeConfig> parts) {
  return parts.size() > 1 && std::ranges::all_of(parts, [&](const RangeConfig& part) {
           return map.can_change_arc(part) && part.members == parts.back().planned_chain &&
                  part.thread_key == parts.back().thread_key;
         });
}

std::string format_range_ids(std::span<const RangeConfig> parts) {
  std::string ids;
  for (const RangeConfig& part : parts) ids += fmt::format("{}{}", ids.empty() ? "" : ", ", to_underlying(part.id));
  return ids;
}

/// Invariant: the parts share one epoch, so that files of all parts from that epoch rank just below the merged range's.
void seal_ranges(MapDecision& decision, std::span<RangeConfig> parts) {
  const Epoch epoch = std::ranges::max(parts, {}, &RangeConfig::epoch).epoch + 1;
  for (RangeConfig& part : parts) {
    part.epoch = epoch;
    part.is_sealed = true;
  }
  decision.reasons.push_back(fmt::format("ranges [{}] pause in epoch {} to merge", format_range_ids(parts), epoch));
}

/// A range with an unavailable member gets its next epoch from decide_range().
void unseal_ranges(MapDecision& decision, std::span<RangeConfig> parts) {
  for (RangeConfig& part : parts) {
    if (!part.is_sealed || !decision.map.is_stable(part)) continue;
    record_probe("seal_ended");
    part.is_sealed = false;
    ++part.epoch;
    decision.reasons.push_back(
        fmt::format("range {} epoch {} resumes without its merge", to_underlying(part.id), part.epoch));
  }
}

/// Replaces each of `parts` by the merged range, which has the id of the last.
void merge_ranges(MapDecision& decision, std::span<RangeConfig> parts, const MergeReports& reports) {
  RangeConfig merged = parts.back();
  merged.arc.first = parts.front().arc.first;
  merged.epoch = std::ranges::max(parts, {}, &RangeConfig::epoch).epoch + 1;
  merged.is_sealed = false;
  merged.merge_version = decision.map.version + 1;
  for (const RangeConfig& part : parts)
    merged.merged_parts.push_back({part.arc, reports.sealed_indexes.at(part.id), part.merge_version});
  decision.reasons.push_back(fmt::format("ranges [{}] merge into range {} in epoch {}", format_range_ids(parts),
                                         to_underlying(merged.id), merged.epoch));
  decision.map.range_id_count =
      std::max(decision.map.range_id_count, static_cast<uint32_t>(decision.map.ranges.size()));
  std::ranges::fill(parts, merged);
}

}  // namespace

MergeReports collect_merge_reports(const ClusterMap& map, const ServerViews& servers, bool is_seal_overdue) {
  MergeReports reports;
  for (const RangeConfig& range : map.ranges) {
    if (!range.is_sealed && range.merged_parts.empty()) continue;
    reports.is_seal_overdue |= range.is_sealed && is_seal_overdue;
    const ReplicaPhase phase = range.is_sealed ? ReplicaPhase::kSealed : ReplicaPhase::kServing;
    const auto has_reported = [&](ServerId member) {
      const ReplicaReport* report = servers.at(member).find_report(range);
      return report != nullptr && report->epoch == range.epoch && report->phase == phase;
    };
    if (range.members.empty() || !std::ranges::all_of(range.members, has_reported)) continue;
    if (range.is_sealed) {
      reports.sealed_indexes[range.id] = servers.at(range.members.front()).find_report(range)->applied_index;
    } else {
      reports.completed_merges.insert(range.id);
    }
  }
  return reports;
}

void advance_merges(MapDecision& decision, const ClusterMap& previous, const Observations& observations) {
  ClusterMap& map = decision.map;
  const MergeReports& reports = observations.merge_reports;
  const auto keeps_epoch = [&](const RangeConfig& range) {
    return range.epoch == previous.ranges[previous.find_range_index(range.arc.first)].epoch;
  };
  const auto has_ended_log = [&](const RangeConfig& range) {
    return range.is_sealed && reports.sealed_indexes.contains(range.id);
  };
  // A seal stalls every worker, so all merges wait for the last copy, and then take place together.
  const bool may_seal = !observations.has_recent_stop_drain &&
                        std::ranges::all_of(map.ranges, [](const RangeConfig& range) { return range.joiners.empty(); });
  for (const std::span<RangeConfig> parts : list_merge_groups(std::span(map.ranges))) {
    const bool is_ready = can_merge(map, parts) && std::ranges::all_of(parts, keeps_epoch);
    if (std::ranges::none_of(parts, &RangeConfig::is_sealed)) {
      if (is_ready && may_seal) seal_ranges(decision, parts);
    } else if (is_ready && std::ranges::all_of(parts, has_ended_log)) {
      merge_ranges(decision, parts, reports);
    } else if (reports.is_seal_overdue) {
      // A member may have a hung disk, which only a range that takes requests reveals. So the merge is not repeated.
      for (RangeConfig& part : parts.first(parts.size() - 1)) part.boundary = RangeBoundary::kSplit;
      unseal_ranges(decision, parts);
    } else if (!is_ready || !std::ranges::all_of(parts, &RangeConfig::is_sealed)) {
      unseal_ranges(decision, parts);
    }
  }
  const auto repeated = std::ranges::unique(map.ranges, {}, &RangeConfig::id);
  map.ranges.erase(repeated.begin(), repeated.end());
  for (RangeConfig& range : map.ranges) {
    if (!reports.completed_merges.contains(range.id) || !keeps_epoch(range) || !map.is_stable(range)) continue;
    range.merged_parts.clear();
    decision.reasons.push_back(fmt::format("every member of range {} has merged", to_underlying(range.id)));
  }
}

bool has_due_merge(const ClusterMap& map) {
  return std::ranges::any_of(map.ranges, &RangeConfig::is_sealed) ||
         std::ranges::any_of(list_merge_groups(std::span(map.ranges)), std::bind_front(can_merge, std::cref(map)));
}

}  // namespace chainps
