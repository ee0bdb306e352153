#include "membership/decision/range_decision.h"

#include <algorithm>

#include "base/containers.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/decision/crash_count.h"
#include "membership/decision/joiner_choice.h"
#include "membership/decision/rebuild_decision.h"
#include "membership/decision/voters.h"

namespace chainps {
namespace {

std::vector<ServerId> list_failed_participants(const ClusterMap& map, const RangeConfig& range) {
  std::vector<ServerId> servers = range.list_participants();
  std::erase_if(servers, [&](ServerId server) { return map.is_available(server); });
  return servers;
}

class RangePlanner {
 public:
  RangePlanner(const ClusterMap& map, const RangeConfig& range, std::vector<ServerId> target_chain,
               const Observations& observations, const MoveBudget& budget)
      : map_(map),
        current_(record_rebuild_failures(map, range, observations)),
        observations_(observations),
        budget_(budget),
        target_(std::move(target_chain)) {}

  [[nodiscard]] RangeDecision make_decision() const {
    RangeConfig survivors = select_survivors();
    const bool has_members = !survivors.members.empty();
    auto change = has_members ? plan_serving_epoch(std::move(survivors)) : plan_rebuild_epoch();
    if (!has_members && !change) change = plan_isolated_epoch();
    if (change && !has_enough_voters(map_, current_, change->range)) change.reset();
    RangeDecision decision = change.value_or(RangeDecision{current_});
    if (change) {
      ++decision.range.epoch;
      decision.range.is_sealed = false;
    }
    update_awaited_checkpoint(decision);
    if (change && !decision.range.members.empty()) map_.record_serving_epoch(decision.range);
    prune_repair_state(decision.range);
    record_applied_index(decision.range);
    decision.range.is_lost = is_lost(decision.range);
    return decision;
  }

 private:
  [[nodiscard]] bool has_reported(ServerId server, ReplicaPhase phase) const {
    if (is_bug_seeded("stale_caught_up_report") &&
        observations_.reports.contains({current_.id, current_.epoch - 1, server, phase})) {
      return true;
    }
    return observations_.reports.contains({current_.id, current_.epoch, server, phase});
  }

  /// Whether a range with `member_count` members defers the promotion that would end its repair.
  ///
  /// Invariant: the save of a former member counts while it is written. The end of the repair would discard it, and
  /// servers that stop one after another would leave the whole model to the disks of the last. The joiner is complete,
  /// so any further failure promotes it. An idle map ends the wait for a save that never finishes.
  [[nodiscard]] bool awaits_save(size_t member_count) const {
    const auto is_saving = [&](ServerId server) { return map_.find_server(server)->state == ServerState::kStopping; };
    return member_count > 0 && member_count + 1 == map_.replica_count && map_.durability == Durability::kMemory &&
           !observations_.is_map_idle &&
           (std::ranges::any_of(current_.members, is_saving) ||
            std::ranges::any_of(current_.former_members, is_saving, &FormerMember::server));
  }

  /// Returns the available participants, with every complete replica as a member.
  [[nodiscard]] RangeConfig select_survivors() const {
    RangeConfig next = current_;
    next.joiners.clear();
    next.rebuild.reset();
    std::erase_if(next.members, [&](ServerId member) { return !map_.is_available(member); });
    for (const ServerId joiner : current_.joiners) {
      if (!map_.is_available(joiner) || has_reported(joiner, ReplicaPhase::kOutOfMemory)) continue;
      const bool is_promoted = has_reported(joiner, ReplicaPhase::kCaughtUp) && !awaits_save(next.members.size());
      (is_promoted ? next.members : next.joiners).push_back(joiner);
    }
    if (const auto& rebuild = current_.rebuild;
        rebuild && map_.is_available(rebuild->target) && has_reported(rebuild->target, ReplicaPhase::kCaughtUp) &&
        !contains_value(current_.failed_inputs, RebuildInput{rebuild->target, rebuild->former_member})) {
      next.members = {rebuild->target};
    }
    return next;
  }

  [[nodiscard]] std::optional<RangeDecision> plan_serving_epoch(RangeConfig next) const {
    bool is_copying = !next.joiners.empty();
    converge_members(next.members);
    add_joiners(next);
    // A second participant that has abandoned its copy keeps logging. A new epoch would only repeat that copy.
    is_copying = is_copying || (!next.joiners.empty() && next.joiners == current_.joiners);
    if (!has_enough_participants(next)) return std::nullopt;

    // Every new epoch restarts the streams, so only a repair or a second member may interrupt a copy.
    std::optional<EpochCause> cause = find_repair_cause(next);
    if (!cause && !is_copying) cause = find_convergence_cause(next);
    if (!cause && gains_second_member(next)) cause = EpochCause::kFirstJoinerCaughtUp;
    if (!cause) return std::nullopt;
    record_former_members(next);
    return RangeDecision{std::move(next), cause};
  }

  /// A sole member's first complete joiner does not wait for the other, unless that is catching up: the new member has
  /// no replay log, so a copy of the rows would replace the catch-up.
  [[nodiscard]] bool gains_second_member(const RangeConfig& next) const {
    return current_.members.size() == 1 && next.members.size() > 1 &&
           std::ranges::none_of(next.joiners, std::bind_front(&RangePlanner::can_catch_up, this)) &&
           !is_bug_seeded("first_joiner_awaits_second");
  }

  /// Members on the evicted side of a cut keep serving, but not with a failed participant or a joiner on the other
  /// side. A sole member needs a second participant, so it gets a joiner from its own side.
  [[nodiscard]] std::optional<RangeDecision> plan_isolated_epoch() const {
    const auto chain = observations_.isolated_ranges.find(current_.id);
    if (chain == observations_.isolated_ranges.end()) return std::nullopt;
    RangeConfig next = current_;
    next.members = chain->second.members;
    next.joiners.clear();
    if (next.members.size() == 1) {
      std::vector<ServerId> peers = chain->second.peers;
      std::erase_if(peers, [&](ServerId peer) {
        const ServerRecord* record = map_.find_server(peer);
        return record == nullptr || record->state != ServerState::kEvicted ||
               !is_independent_of_participants(map_, next, peer);
      });
      if (peers.empty()) return std::nullopt;
      record_probe("isolated_member_gets_joiner");
      const auto has_memory = [&](ServerId peer) { return budget_.has_memory_for_replica(peer, next); };
      next.joiners = {std::ranges::max(peers, {}, has_memory)};
    }
    if (next.members != current_.members) {
      record_probe("isolated_chain_drops_member");
      record_former_members(next);
      return RangeDecision{std::move(next), EpochCause::kIsolatedMemberFailed};
    }
    record_probe("isolated_chain_drops_joiner");
    return RangeDecision{std::move(next), EpochCause::kJoinerCutOff};
  }

  [[nodiscard]] bool has_enough_participants(const RangeConfig& next) const {
    if (next.list_participants().size() >= std::min(2U, map_.replica_count) || is_bug_seeded("sole_participant"))
      return true;
    // Serving would outdate the files of the stopped servers, and one crash would then lose the range.
    if (current_.rebuild && map_.is_stopped(current_.rebuild->former_member)) return false;
    return may_serve_alone(map_, current_, next.members.front());
  }

  void converge_members(std::vector<ServerId>& members) const {
    // A joiner from outside the target chain was chosen for a draining member. Replacing another would repeat the copy.
    const bool has_substitute =
        std::ranges::any_of(current_.joiners, [&](ServerId joiner) { return !contains_value(target_, joiner); });
    const auto get_removal_priority = [&](ServerId member) {
      const auto shares_domain = [&](ServerId other) {
        return other != member && map_.share_failure_domain(member, other);
      };
      const bool is_replaced = has_substitute && map_.find_server(member)->state == ServerState::kDraining;
      return std::tuple(!contains_value(target_, member), is_replaced, std::ranges::any_of(members, shares_domain));
    };
    while (members.size() > map_.replica_count) {
      members.erase(std::ranges::max_element(members, {}, get_removal_priority));
    }
    if (!std::ranges::is_permutation(members, target_)) return;
    members = target_;
    if (members.size() < 3) return;
    // The sole member of another range is the cluster's bottleneck, so here it is the tail, which forwards nothing.
    const auto busiest = std::ranges::find_if(members, std::bind_front(&MoveBudget::is_sole_member, &budget_));
    if (busiest != members.end()) std::rotate(busiest, busiest + 1, members.end());
  }

  /// A range that lacks members gets only the joiners that replace them, so that a move does not slow its repair.
  void add_joiners(RangeConfig& next) const {
    if (next.members.size() < map_.replica_count) return add_repair_joiners(next);
    if (observations_.has_recent_stop_drain) return;
    for (const ServerId server : target_) {
      if (!is_independent_of_participants(map_, next, server)) continue;
      if (budget_.can_add_joiner(next, server)) next.joiners.push_back(server);
    }
    while (const std::optional<ServerId> joiner = choose_drain_joiner(map_, next, target_, budget_)) {
      if (!budget_.can_add_joiner(next, *joiner)) break;
      next.joiners.push_back(*joiner);
    }
  }

  [[nodiscard]] bool can_catch_up(ServerId server) const {
    return observations_.catch_up_candidates.contains({current_.id, server});
  }

  /// A joiner that is replaced keeps its log for a rebuild, so each entry is still on replica_count servers.
  void add_returned_former_members(RangeConfig& next) const {
    for (const ServerId server : target_) {
      if (!can_catch_up(server) || !is_independent_of_participants(map_, next, server)) continue;
      if (!budget_.has_memory_for_replica(server, next)) continue;
      if (next.list_participants().size() >= map_.replica_count) {
        const auto replaced =
            std::ranges::find_if(next.joiners, [&](ServerId joiner) { return !contains_value(target_, joiner); });
        if (replaced == next.joiners.end()) continue;
        record_probe("standby_replaces_joiner");
        next.joiners.erase(replaced);
      }
      next.joiners.push_back(server);
    }
  }

  /// Whether the members have snapshots with all that the replica of `former_member` could contribute to a rebuild.
  [[nodiscard]] bool is_superseded(const FormerMember& former_member) const {
    return get_common_snapshot_epoch() >= former_member.eviction_epoch;
  }

  [[nodiscard]] Epoch get_common_snapshot_epoch() const {
    const auto found = observations_.snapshot_epochs.find(current_.id);
    return found != observations_.snapshot_epochs.end() && current_.snapshot_epoch != kNoEpoch ? found->second
                                                                                               : kNoEpoch;
  }

  /// Whether `server` has no memory for a copy until it may drop its former replica. As a joiner it would end the
  /// synced epoch, and with it the snapshots that permit that.
  [[nodiscard]] bool awaits_snapshots(ServerId server) const {
    const FormerMember* former_member = current_.find_former_member(server);
    if (former_member == nullptr || !current_.is_synced() || is_superseded(*former_member) || can_catch_up(server))
      return false;
    double added_share = current_.arc.get_share();
    for (const RangeConfig& range : map_.ranges) {
      if (range.find_former_member(server) != nullptr) added_share += range.arc.get_share();
    }
    return !budget_.has_memory_for(server, added_share);
  }

  /// A server that a repair has filled would refuse new rows for all its ranges, so a range rather keeps two replicas.
  /// A second participant is needed whatever its memory: even without the rows it logs every entry.
  void add_repair_joiners(RangeConfig& next) const {
    add_returned_former_members(next);
    while (next.list_participants().size() < map_.replica_count) {
      const std::optional<ServerId> joiner = choose_repair_joiner(map_, next, target_, budget_);
      if (!joiner || awaits_snapshots(*joiner)) break;
      next.joiners.push_back(*joiner);
    }
    // A range that returns from its files waits for its stopped members, or for their removal. Another server would
    // pass its memory limit, and refuse the new rows of all its ranges.
    const auto is_expected = [&](const FormerMember& former_member) {
      return map_.is_stopped(former_member.server) && contains_value(map_.ring, former_member.server);
    };
    if (current_.rebuild && std::ranges::any_of(current_.former_members, is_expected)) return;
    for (const ServerId server : target_) {
      if (next.list_participants().size() >= std::min(2U, map_.replica_count)) break;
      if (is_independent_of_participants(map_, next, server)) next.joiners.push_back(server);
    }
  }

  [[nodiscard]] std::optional<EpochCause> find_repair_cause(const RangeConfig& next) const {
    if (current_.rebuild) return EpochCause::kRebuildFinished;
    if (!list_failed_participants(map_, current_).empty()) return EpochCause::kParticipantFailed;
    if (has_reported(current_.members.back(), ReplicaPhase::kStreamBroken)) return EpochCause::kStreamBroken;
    const auto needs_new_copy = [&](ServerId joiner) {
      return has_reported(joiner, ReplicaPhase::kOutOfMemory) &&
             (!next.has_joiner(joiner) || budget_.has_memory_for_replica(joiner, next));
    };
    if (std::ranges::any_of(current_.joiners, needs_new_copy)) return EpochCause::kJoinerOutOfMemory;
    const size_t participant_count = current_.list_participants().size();
    if (participant_count < map_.replica_count && next.list_participants().size() > participant_count) {
      return EpochCause::kServerAvailable;
    }
    const auto has_returned = [&](ServerId joiner) { return can_catch_up(joiner) && !current_.has_joiner(joiner); };
    if (std::ranges::any_of(next.joiners, has_returned)) return EpochCause::kFormerMemberReturned;
    return std::nullopt;
  }

  [[nodiscard]] std::optional<EpochCause> find_convergence_cause(const RangeConfig& next) const {
    if (!current_.joiners.empty()) return EpochCause::kJoinersCaughtUp;
    if (next.joiners.empty() && next.members == current_.members) {
      const bool may_end_sync =
          current_.is_synced() && !awaits_checkpoint() && next.members.size() >= map_.replica_count;
      return may_end_sync ? std::optional(EpochCause::kCheckpointSaved) : std::nullopt;
    }
    return next.joiners.empty() && next.members != target_ ? EpochCause::kSoleMemberRelief : EpochCause::kRingOrder;
  }

  [[nodiscard]] bool awaits_checkpoint() const {
    return current_.awaited_checkpoint_version > observations_.checkpoint_map_version;
  }

  void update_awaited_checkpoint(RangeDecision& decision) const {
    MapVersion& version = decision.range.awaited_checkpoint_version;
    if (decision.cause == EpochCause::kRebuildFinished && map_.durability == Durability::kMemory &&
        current_.rebuild->former_member != current_.rebuild->target) {
      record_probe("rebuilt_range_awaits_checkpoint");
      version = map_.version + 1;
    }
    if (version <= observations_.checkpoint_map_version) version = kNoMapVersion;
  }

  void record_former_members(RangeConfig& next) const {
    std::erase_if(next.former_members,
                  [&](const FormerMember& former_member) { return next.has_member(former_member.server); });
    for (const ServerId member : current_.members) {
      if (!next.has_member(member)) next.former_members.push_back({member, current_.epoch + 1});
    }
  }

  [[nodiscard]] std::optional<RangeDecision> plan_rebuild_epoch() const {
    // A target may have given up on a source whose crash verdict has been withdrawn since.
    const bool is_running =
        is_rebuild_running(map_, current_) && !has_reported(current_.rebuild->target, ReplicaPhase::kSourceCrashed);
    if (is_running && !has_reported(current_.rebuild->target, ReplicaPhase::kAwaitsRemoval)) return std::nullopt;
    RangeConfig next = current_;
    next.members.clear();
    next.joiners.clear();
    record_former_members(next);
    prune_repair_state(next);  // The stop files of a removed server may still be readable.
    const RebuildPlan plan = plan_rebuild(map_, next, observations_.stored_replicas);
    // The snapshot that the target misses may have been reported since, and is then the most advanced replica.
    if (!plan.rebuild || (is_running && plan.rebuild->former_member == current_.rebuild->former_member))
      return std::nullopt;
    // Two old disks are a quorum, so the machines that start together with them get time to report theirs.
    if (plan.skips_absent_disk && observations_.recent_crashes.contains(plan.rebuild->former_member))
      return std::nullopt;
    next.rebuild = plan.rebuild;
    record_probe("manager_plans_rebuild");
    return RangeDecision{std::move(next), EpochCause::kNoReachableMember};
  }

  /// Invariant: a removal gives up a process, never the synced files that another process has inherited. The operator
  /// accepts the loss of what only the removed servers hold, and those files may be the last copy of the range.
  [[nodiscard]] bool has_lost_data(ServerId server) const {
    if (!map_.is_removed(server) || map_.durability != Durability::kMemory) return false;
    const auto has_files = [&, &info = map_.find_server(server)->info](const ServerRecord& record) {
      return record.state != ServerState::kRemoved && record.info.has_files_of(info);
    };
    return !current_.has_synced_participant(server) || std::ranges::none_of(map_.servers, has_files);
  }

  /// Invariant: a former member is kept while a rebuild may need it, even with a crash verdict, which may be wrong.
  [[nodiscard]] bool may_forget_former_member(const RangeConfig& next, const FormerMember& former_member) const {
    const auto is_available = [&](ServerId server) { return map_.is_available(server); };
    if (map_.durability == Durability::kDisk || next.members.empty() ||
        !std::ranges::all_of(next.members, is_available))
      return false;
    const bool has_crashed = is_crash_presumed(map_, former_member.server);
    if (has_crashed && is_bug_seeded("forget_crashed_standby")) return true;
    if (has_crashed && has_long_history(next) && is_superseded(former_member)) return true;
    // Its server may need the memory for the copy, unless it is catching up.
    if (!next.has_joiner(former_member.server) || next.epoch == current_.epoch || can_catch_up(former_member.server))
      return false;
    // Nobody has a log of such an epoch, because an operator has removed its joiners or an earlier release decided it.
    const auto is_unlogged = [&](const EpochJoiners& entry) {
      return entry.epoch >= former_member.eviction_epoch && entry.joiners.empty() && entry.synced_members.empty();
    };
    return is_superseded(former_member) || std::ranges::any_of(next.joiner_history, is_unlogged);
  }

  /// Whether the members' files have all entries, so that those of earlier members and joiners are not needed.
  [[nodiscard]] bool has_all_snapshots(const RangeConfig& next) const {
    return next.epoch == current_.epoch && get_common_snapshot_epoch() == next.epoch &&
           std::ranges::all_of(next.members, std::bind_front(&ClusterMap::is_available, &map_));
  }

  static bool has_long_history(const RangeConfig& range) { return range.joiner_history.size() > kMaxJoinerHistorySize; }

  /// Drops the former members and past joiners that no rebuild can use, and counts each crashed server as it is
  /// dropped.
  void prune_repair_state(RangeConfig& next) const {
    const bool is_repaired =
        next.members.size() >= map_.replica_count && (!next.is_synced() || has_all_snapshots(next));
    std::erase_if(next.former_members, [&](const FormerMember& former_member) {
      return is_repaired || has_lost_data(former_member.server) || may_forget_former_member(next, former_member);
    });
    if (is_repaired) {
      next.snapshot_epoch = next.is_synced() ? next.epoch : kNoEpoch;
    } else if (has_long_history(next) && !next.members.empty()) {
      next.snapshot_epoch = std::max(next.snapshot_epoch, get_common_snapshot_epoch());
    }
    const Epoch first_epoch = next.get_first_logged_epoch();
    std::erase_if(next.joiner_history, [&](const EpochJoiners& entry) { return entry.epoch < first_epoch; });
    for (EpochJoiners& entry : next.joiner_history) {
      std::erase_if(entry.joiners, [&](ServerId joiner) { return has_lost_data(joiner); });
    }
    next.crash_count =
        next.members.size() >= map_.replica_count
            ? 0
            : current_.crash_count + count_listed_crashes(map_, current_) - count_listed_crashes(map_, next);
  }

  /// Any manager may decide the rebuild, also one that has never heard the last members.
  void record_applied_index(RangeConfig& next) const {
    const auto index = observations_.last_applied_indexes.find(next.id);
    if (std::ranges::any_of(next.members, std::bind_front(&ClusterMap::is_available, &map_))) {
      next.min_rebuilt_index = kNoLogIndex;
    } else if (index != observations_.last_applied_indexes.end() && !is_bug_seeded("applied_index_not_stored")) {
      next.min_rebuilt_index = std::max(next.min_rebuilt_index, index->second);
    }
  }

  /// A disk may return, or become readable, until an operator removes its server.
  [[nodiscard]] bool awaits_disk(const RangeConfig& range) const {
    const auto is_removed = [&](ServerId server) { return map_.is_removed(server); };
    return !std::ranges::all_of(range.members, is_removed) ||
           !std::ranges::all_of(range.former_members, is_removed, &FormerMember::server);
  }

  [[nodiscard]] bool is_lost(const RangeConfig& range) const {
    if (map_.durability == Durability::kDisk && awaits_disk(range)) return false;
    if (!std::ranges::all_of(range.members, std::bind_front(is_crash_presumed, std::cref(map_))) ||
        may_be_recovered(map_, range, observations_.stored_replicas)) {
      return false;
    }
    if (range.is_lost && range.epoch == current_.epoch) return true;
    // The end of a copy, or the report of it, may still be in flight.
    const auto may_be_complete = [&](ServerId server) {
      return !map_.has_crashed(server) && !has_reported(server, ReplicaPhase::kSourceCrashed) &&
             !has_reported(server, ReplicaPhase::kRebuildFailed) &&
             find_element(range.failed_inputs, server, &RebuildInput::holder) == nullptr;
    };
    const auto is_recent = [&](ServerId server) { return observations_.recent_crashes.contains(server); };
    return std::ranges::none_of(range.joiners, may_be_complete) &&
           !(range.rebuild && may_be_complete(range.rebuild->target)) &&
           std::ranges::none_of(range.list_referenced_servers(), is_recent);
  }

  const ClusterMap& map_;
  RangeConfig current_;
  const Observations& observations_;
  const MoveBudget& budget_;
  std::vector<ServerId> target_;
};

}  // namespace

RangeDecision decide_range(const ClusterMap& map, const RangeConfig& range, std::vector<ServerId> target_chain,
                           const Observations& observations, const MoveBudget& budget) {
  return RangePlanner(map, range, std::move(target_chain), observations, budget).make_decision();
}

std::string describe_epoch_cause(const ClusterMap& map, const RangeConfig& previous, EpochCause cause) {
  switch (cause) {
    case EpochCause::kNoReachableMember:
      return "no member is reachable";
    case EpochCause::kRebuildFinished:
      return "the rebuild finished";
    case EpochCause::kParticipantFailed:
      return fmt::format("{} failed", map.format_names(list_failed_participants(map, previous)));
    case EpochCause::kStreamBroken:
      return "a copy stream broke";
    case EpochCause::kJoinerOutOfMemory:
      return "a joiner ran out of memory";
    case EpochCause::kIsolatedMemberFailed:
      return "a member failed on the evicted side of a cut";
    case EpochCause::kJoinerCutOff:
      return fmt::format("the members cannot reach {}", map.format_names(previous.joiners));
    case EpochCause::kServerAvailable:
      return "a server became available";
    case EpochCause::kFormerMemberReturned:
      return "a former member has returned";
    case EpochCause::kFirstJoinerCaughtUp:
      return "a joiner of the sole member caught up";
    case EpochCause::kJoinersCaughtUp:
      return fmt::format("{} caught up", map.format_names(previous.joiners));
    case EpochCause::kSoleMemberRelief:
      return "relieving a sole member";
    case EpochCause::kRingOrder:
      return "restoring ring order";
    case EpochCause::kCheckpointSaved:
      return "it no longer awaits a checkpoint";
  }
  return {};
}

}  // namespace chainps
