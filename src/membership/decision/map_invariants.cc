#include "membership/decision/map_invariants.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/test_hooks.h"
#include "membership/decision/crash_count.h"
#include "ring/accepted_loss.h"

namespace chainps {
namespace {

/// Servers act on a change of their roles only when the epoch changes, and refuse an epoch that goes backward.
void assert_epoch_names_one_configuration(const RangeConfig& previous, const RangeConfig& next) {
  CHAINPS_CHECK(next.epoch >= previous.epoch);
  if (next.epoch > previous.epoch) return;
  CHAINPS_CHECK(next.arc == previous.arc && next.rebuild == previous.rebuild);
  CHAINPS_CHECK(next.members == previous.members && next.joiners == previous.joiners);
  CHAINPS_CHECK(next.is_synced() == previous.is_synced() && next.is_sealed == previous.is_sealed);
}

/// Only a member of the previous epoch, or a server that caught up in it, holds every acknowledged push.
void assert_members_are_complete(const RangeConfig& previous, const RangeConfig& next, const PhaseReports& reports) {
  for (const ServerId member : next.members) {
    if (previous.has_member(member)) continue;
    CHAINPS_CHECK(previous.has_joiner(member) || (previous.rebuild && previous.rebuild->target == member));
    const PhaseReport caught_up_report{previous.id, previous.epoch, member, ReplicaPhase::kCaughtUp};
    CHAINPS_CHECK(reports.contains(caught_up_report));
  }
}

/// A rebuild replays the entries from a former member's eviction epoch on, so it must have been a member until then.
void assert_former_members_were_members(const RangeConfig& previous, const RangeConfig& next) {
  for (const FormerMember& former_member : next.former_members) {
    CHAINPS_CHECK(!next.has_member(former_member.server));
    const FormerMember* earlier = previous.find_former_member(former_member.server);
    if (earlier != nullptr && *earlier == former_member) continue;
    CHAINPS_CHECK(previous.has_member(former_member.server) && former_member.eviction_epoch == next.epoch);
  }
}

/// A rebuild learns from the joiner history which epochs may have acknowledged pushes since a former member's eviction.
void assert_serving_epoch_is_recorded(const RangeConfig& next) {
  if (next.get_first_logged_epoch() > next.epoch) return;
  CHAINPS_CHECK(!next.joiner_history.empty());
  CHAINPS_CHECK(next.joiner_history.back().epoch == next.epoch && next.joiner_history.back().joiners == next.joiners);
}

/// A rebuild needs the log of every serving epoch since the eviction. Its epoch has no participants, and its sources
/// adopt it, so nothing more is acknowledged meanwhile.
void assert_rebuild_is_complete(const ClusterMap& map, const RangeConfig& next) {
  const auto& [target, sources, former_member_server] = *next.rebuild;
  const FormerMember* former_member = next.find_former_member(former_member_server);
  CHAINPS_CHECK(next.members.empty() && next.joiners.empty());
  CHAINPS_CHECK(former_member != nullptr && map.holds_data(target, former_member_server));
  // With disk durability, the members' files may show instead that an epoch acknowledged nothing.
  if (map.durability == Durability::kDisk || is_loss_accepted(map, next)) return;
  for (const auto& [epoch, joiners, synced_members] : next.joiner_history) {
    const auto has_source = [&](const std::vector<ServerId>& writers) {
      return std::ranges::find_first_of(sources, writers, std::bind_front(&ClusterMap::holds_data, &map)) !=
             sources.end();
    };
    CHAINPS_CHECK(epoch < former_member->eviction_epoch || has_source(joiners) || has_source(synced_members));
  }
}

/// A push is acknowledged by replica_count servers, or by at least two that sync it to their disks. The exception needs
/// crash verdicts on all others, and memory durability.
void assert_enough_participants(const ClusterMap& map, const RangeConfig& previous, const RangeConfig& next) {
  const std::vector<ServerId> participants = next.list_participants();
  CHAINPS_CHECK(!next.members.empty() && !next.is_lost);
  // A chain on the evicted side of a cut may lose participants and replace its joiners, but it gains no member.
  const bool gains_no_member =
      std::ranges::all_of(next.members, std::bind_front(&RangeConfig::has_member, &previous)) &&
      (next.members.size() < previous.members.size() || !previous.joiners.empty());
  CHAINPS_CHECK(std::ranges::all_of(participants, [&](ServerId server) {
    const bool may_be_isolated = next.has_member(server) || map.find_server(server)->state == ServerState::kEvicted;
    return map.is_available(server) || (gains_no_member && participants.size() > 1 && may_be_isolated);
  }));
  CHAINPS_CHECK(participants.size() >= map.replica_count || map.durability == Durability::kDisk || next.is_synced() ||
                is_bug_seeded("no_synced_epoch"));
  CHAINPS_CHECK(participants.size() >= std::min(2U, map.replica_count) ||
                may_serve_alone(map, next, participants.front()));
}

/// The replicas and joiner logs of a removed server have been forgotten.
void assert_removals_are_final(const ClusterMap& current, const ClusterMap& next) {
  for (const ServerRecord& record : next.servers) {
    CHAINPS_CHECK(record.state == ServerState::kRemoved || !current.is_removed(record.info.id));
  }
}

/// Copies, former members' replicas, joiner logs and synced files cannot be divided.
void assert_range_can_split(const ClusterMap& map, const RangeConfig& previous) {
  CHAINPS_CHECK(previous.members.size() == map.replica_count && previous.joiners.empty() &&
                previous.former_members.empty() && !previous.is_synced() && previous.merged_parts.empty());
}

/// Members get the same replica only if they merge parts whose logs have ended, and that they have applied in full.
void assert_parts_are_sealed(const ClusterMap& current, const RangeConfig& merged, const PhaseReports& reports) {
  size_t index = current.find_range_index(merged.arc.first);
  CHAINPS_CHECK(merged.merged_parts.size() == current.find_range_index(merged.arc.last) + 1 - index);
  for (const MergedPart& part : merged.merged_parts) {
    const RangeConfig& previous = current.ranges[index++];
    assert_range_can_split(current, previous);
    CHAINPS_CHECK(previous.arc == part.arc && previous.members == merged.members && previous.epoch < merged.epoch);
    for (const ServerId member : previous.members) {
      const PhaseReport sealed_report{previous.id, previous.epoch, member, ReplicaPhase::kSealed};
      CHAINPS_CHECK(reports.contains(sealed_report));
    }
  }
}

}  // namespace

void assert_map_invariants(const ClusterMap& current, const ClusterMap& next, const PhaseReports& reports) {
  if (current.ranges.empty()) return;
  assert_removals_are_final(current, next);
  for (const RangeConfig& range : next.ranges) {
    const RangeConfig& previous = current.ranges[current.find_range_index(range.arc.first)];
    assert_epoch_names_one_configuration(previous, range);
    assert_members_are_complete(previous, range, reports);
    assert_former_members_were_members(previous, range);
    if (range.arc != previous.arc) assert_range_can_split(current, previous);
    if (!previous.arc.contains(range.arc)) assert_parts_are_sealed(current, range, reports);
    if (range.epoch == previous.epoch) continue;
    if (range.rebuild) {
      assert_rebuild_is_complete(next, range);
    } else {
      assert_serving_epoch_is_recorded(range);
      assert_enough_participants(next, previous, range);
      // Only a checkpoint may outdate the files of a stop.
      CHAINPS_CHECK(!range.awaits_checkpoint() || range.is_synced() || is_bug_seeded("restart_outdates_files"));
    }
  }
}

}  // namespace chainps
