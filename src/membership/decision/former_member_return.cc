#include "membership/decision/former_member_return.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "ring/placement.h"

namespace chainps {

uint64_t count_copied_bytes(const RangeConfig& range, const ServerViews& servers) {
  uint64_t byte_count = 0;
  for (const ServerId joiner : range.joiners) {
    const ReplicaReport* report = servers.at(joiner).find_report(range);
    if (report != nullptr && range.find_former_member(joiner) == nullptr) byte_count += report->state_bytes;
  }
  return byte_count;
}

CatchUpCandidates find_catch_up_candidates(const ClusterMap& map, const ServerViews& servers) {
  CatchUpCandidates candidates;
  for (const RangeConfig& range : map.ranges) {
    for (const FormerMember& former_member : range.former_members) {
      const auto has_short_replay_log = [&](ServerId member) {
        const ReplicaReport* report = servers.at(member).find_report(range);
        if (report == nullptr) return false;
        if (report->epoch < former_member.eviction_epoch) return true;  // Its replay log is yet to begin.
        return report->replay_epoch != kNoEpoch && report->replay_epoch <= former_member.eviction_epoch &&
               (report->replay_bytes + count_copied_bytes(range, servers) <= report->state_bytes ||
                is_bug_seeded("long_replay_log_wins"));
      };
      if (std::ranges::all_of(range.members, has_short_replay_log)) candidates.emplace(range.id, former_member.server);
    }
  }
  return candidates;
}

void return_tokens(MapDecision& decision, ServerId server, const CatchUpCandidates& candidates) {
  ClusterMap& map = decision.map;
  const auto count_saved_copies = [&](ServerId replacement) {
    int64_t copy_count = 0;
    for (const RangeConfig& range : map.ranges) {
      if (range.has_member(replacement) ||
          (range.find_former_member(replacement) != nullptr && candidates.contains({range.id, replacement}))) {
        if (!is_bug_seeded("tokens_return_after_copy")) --copy_count;
      } else if (range.has_joiner(replacement) && candidates.contains({range.id, server})) {
        ++copy_count;
      }
    }
    return copy_count;
  };
  std::vector<ServerId> joiners;  // No other server has a positive count.
  for (const RangeConfig& range : map.ranges) {
    if (!range.joiners.empty() && range.find_former_member(server) != nullptr)
      joiners.insert(joiners.end(), range.joiners.begin(), range.joiners.end());
  }
  ServerId& replacement = *std::ranges::max_element(
      map.ring, {}, [&](ServerId other) { return contains_value(joiners, other) ? count_saved_copies(other) : 0; });
  if (count_saved_copies(replacement) <= 0 || map.find_server(replacement)->state != ServerState::kServing) return;
  if (is_bug_seeded("tokens_never_return")) return;
  record_probe("tokens_returned");
  decision.reasons.push_back(fmt::format("server {} takes its tokens back from {}", map.format_names({server}),
                                         map.format_names({replacement})));
  map.find_server(replacement)->state = ServerState::kSpare;
  map.find_server(server)->state = ServerState::kServing;
  transfer_tokens(map, replacement, server);
  replacement = server;
}

}  // namespace chainps
