#include "membership/decision/rebuild_decision.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/containers.h"
#include "base/test_hooks.h"
#include "membership/decision/crash_count.h"
#include "ring/accepted_loss.h"
#include "ring/restart.h"

namespace chainps {
namespace {

std::vector<RebuildInput> list_inputs(const Rebuild& rebuild) {
  std::vector<RebuildInput> inputs = {{rebuild.target, rebuild.former_member}};
  for (const ServerId source : rebuild.sources) inputs.push_back({source});
  return inputs;
}

/// What has become of the replica or the joiner log of a former participant.
enum class CopyState : uint8_t {
  kCurrent,    // In the process that wrote it, or in files that were written only once, as it stopped.
  kInFiles,    // Another process has its data directory, which may be an old one.
  kUnread,     // That process has not reported the position of the files yet.
  kAbsent,     // It may return.
  kDisplaced,  // Its server has stopped, and another has its address. It is either absent or erased.
  kErased,     // Its server has returned with a new data directory.
  kGone,       // It is missing or unreadable, or its server was removed.
};

/// What a plan takes to return, and to be current.
enum class AssumedReturns : uint8_t { kNone, kServers, kServersAndDirectories };

struct Copy {
  ServerId writer{};
  CopyState state{};
  ServerId holder{};
  LogPosition position;      // Only of a replica.
  uint64_t erased_disk = 0;  // Only with kErased: the id of the disk or, without one, of the writer.

  [[nodiscard]] bool is_readable() const { return state == CopyState::kCurrent || state == CopyState::kInFiles; }
};

bool has_state(const std::vector<Copy>& copies, CopyState state) {
  return find_element(copies, state, &Copy::state) != nullptr;
}

bool may_copy_return(const std::vector<Copy>& copies) {
  return has_state(copies, CopyState::kAbsent) || has_state(copies, CopyState::kDisplaced);
}

/// Whether the crashed or stopped `server`, whose files no process has, has restarted according to `kIsSufficient`.
template <bool (RestartEvidence::*kIsSufficient)() const>
bool has_returned_empty(const ClusterMap& map, const ServerInfo& server) {
  return std::ranges::any_of(map.servers, [&](const ServerRecord& successor) {
    // Otherwise two servers have merely exchanged their addresses.
    const auto is_other_predecessor = [&](const ServerRecord& other) {
      return classify_restart(successor.info, other.info).has_same_directory &&
             !classify_restart(other.info, server).may_be_restart();
    };
    return successor.is_available() && (classify_restart(successor.info, server).*kIsSufficient)() &&
           std::ranges::none_of(map.servers, is_other_predecessor);
  });
}

/// Invariant: a rebuild has every acknowledged entry. The most advanced replica has all from before its epoch, even if
/// its disk is old. For that epoch and each later one, a quorum of the copies is read, so one of them is current:
/// either a replica, which is then no more advanced, or a joiner log, which is replayed. With memory durability, files
/// count only for synced epochs, of which a member has both kinds of copy: see SyncedEpochWriter.
class RebuildPlanner {
 public:
  RebuildPlanner(const ClusterMap& map, const RangeConfig& range, const StoredReplicas& stored_replicas,
                 AssumedReturns returns)
      : map_(map), range_(range), stored_replicas_(stored_replicas), returns_(returns) {}

  [[nodiscard]] RebuildPlan make_plan() const {
    std::vector<Copy> replicas = list_replicas(kNoEpoch);
    // After more crashes than a range tolerates, it is reported lost until a snapshot has in fact returned.
    // A range that no checkpoint has yet tolerates any number.
    // RangeConfig::crash_count is left out: no rebuild needs those servers, and their verdicts may have been wrong.
    if (range_.awaits_checkpoint() || count_listed_crashes(map_, range_) < map_.replica_count) assume_returns(replicas);
    // Files that are being read neither cause nor withdraw the report of a loss.
    const bool ignores_unread_files = range_.is_lost && returns_ == AssumedReturns::kServersAndDirectories;
    if (has_state(replicas, CopyState::kUnread) && !ignores_unread_files) return {.is_reading_files = true};
    const Copy* base = select_base(replicas);
    if (base == nullptr) return {};

    // A former member in memory has every entry up to its eviction. Files may end anywhere within their epoch.
    const Epoch first_epoch = base->position.epoch + (base->state == CopyState::kCurrent ? 1 : 0);
    // Before the first eviction, the range had all its members, and joiners kept no logs.
    if (first_epoch < range_.get_first_logged_epoch() && (!is_durable() || !has_quorum(replicas)))
      return wait_for_quorum(replicas);
    bool has_absent_copy = has_state(replicas, CopyState::kAbsent);
    Rebuild rebuild{.target = base->holder, .former_member = base->writer};
    for (const auto& [epoch, joiners, synced_members] : range_.joiner_history) {
      if (epoch < first_epoch) continue;
      std::vector<Copy> copies;
      copies.reserve(joiners.size());
      for (const ServerId joiner : joiners) copies.push_back(find_copy(joiner, std::nullopt, !synced_members.empty()));
      for (const ServerId member : synced_members) copies.push_back(find_member_log(member));
      assume_returns(copies);
      add_sources(rebuild.sources, copies);
      if (is_durable()) std::ranges::copy(list_replicas(epoch), std::back_inserter(copies));
      const bool is_waived = is_loss_accepted(map_, range_) && !has_state(copies, CopyState::kAbsent);
      if (!has_quorum(copies) && !is_waived) return wait_for_quorum(copies);
      has_absent_copy = has_absent_copy || has_state(copies, CopyState::kAbsent);
    }
    if (is_durable() && base->state == CopyState::kInFiles && !is_bug_seeded("two_old_disks_decide")) {
      const std::vector<Copy> copies = list_copies(first_epoch);
      if (may_all_be_old(copies, *base, rebuild)) return wait_for_quorum(copies);
    }
    return {.rebuild = std::move(rebuild), .skips_absent_disk = has_absent_copy && base->state == CopyState::kInFiles};
  }

 private:
  [[nodiscard]] bool is_durable() const { return map_.durability == Durability::kDisk; }

  /// Each of `copies` received every entry that was acknowledged in some epoch. Returns whether the readable ones may
  /// stand for all.
  ///
  /// Invariant: files never decide while another copy may return, because any number of disks can lack the entries
  /// after the last heartbeat. Only the orderly stop of a writer shows the managers where its epoch has ended.
  /// A single disk decides only if at most one other is empty. Beside unreadable files, the managers must also have an
  /// index with which to check it. An empty disk needs none, or a replaced machine would often need an operator.
  [[nodiscard]] bool has_quorum(const std::vector<Copy>& copies) const {
    std::set<ServerId> holders;
    std::set<uint64_t> erased_disks;
    for (const Copy& copy : copies) {
      if (copy.state == CopyState::kErased) erased_disks.insert(copy.erased_disk);
      if (copy.is_readable()) holders.insert(copy.holder);
    }
    if (holders.empty()) return false;
    if (has_state(copies, CopyState::kCurrent) || is_bug_seeded("one_disk_decides")) return true;
    if (holders.size() > 1) {
      return !has_state(copies, CopyState::kAbsent) || is_bug_seeded("two_old_disks_decide") ||
             std::ranges::any_of(copies, std::bind_front(&ClusterMap::is_stopped, &map_), &Copy::writer);
    }
    const auto is_unreadable = [&](const Copy& copy) {
      return copy.state == CopyState::kGone && !map_.is_removed(copy.writer);
    };
    return !may_copy_return(copies) && erased_disks.size() <= 1 &&
           (has_heard_index() || returns_ != AssumedReturns::kNone || std::ranges::none_of(copies, is_unreadable));
  }

  /// Whether the map or this manager has an index that the rebuild must reach.
  [[nodiscard]] bool has_heard_index() const {
    return range_.min_rebuilt_index != kNoLogIndex ||
           std::ranges::any_of(range_.former_members, [&](const FormerMember& former_member) {
             return former_member.eviction_epoch == range_.former_members.back().eviction_epoch &&
                    stored_replicas_.applied_indexes.contains({range_.id, former_member.server});
           });
  }

  void assume_returns(std::vector<Copy>& copies) const {
    if (returns_ != AssumedReturns::kServersAndDirectories) return;
    for (Copy& copy : copies) {
      if (!copy.is_readable() && copy.state != CopyState::kGone) copy.state = CopyState::kCurrent;
    }
  }

  /// Returns the replicas and joiner logs of `first_epoch` and later ones, with durability = "disk".
  [[nodiscard]] std::vector<Copy> list_copies(Epoch first_epoch) const {
    std::vector<Copy> copies = list_replicas(first_epoch);
    for (const EpochJoiners& entry : range_.joiner_history) {
      if (entry.epoch < first_epoch) continue;
      for (const ServerId joiner : entry.joiners) copies.push_back(find_copy(joiner, std::nullopt, /*is_synced=*/true));
    }
    return copies;
  }

  /// A quorum of disks can all be old, or damaged at their ends. Beside an absent disk they decide only if they reach
  /// the index that this manager last heard from the servers, and never if they are known to lack applied entries.
  [[nodiscard]] bool may_all_be_old(const std::vector<Copy>& copies, const Copy& base, const Rebuild& rebuild) const {
    if (is_loss_accepted(map_, range_)) return false;
    std::optional<LogIndex> applied_index;
    for (const Copy& copy : copies) {
      const auto report = stored_replicas_.applied_indexes.find({range_.id, copy.writer});
      if (report == stored_replicas_.applied_indexes.end()) continue;
      applied_index = std::max(applied_index.value_or(kNoLogIndex), report->second);
    }
    const bool is_behind =
        base.position.last_index < applied_index || base.position.last_index < range_.min_rebuilt_index;
    // Joiner logs may supply the rest.
    return has_state(copies, CopyState::kAbsent) ? is_behind || !applied_index : is_behind && rebuild.sources.empty();
  }

  /// Returns the most advanced of the readable replicas, or null.
  static const Copy* select_base(const std::vector<Copy>& replicas) {
    const Copy* base = nullptr;
    for (const Copy& replica : replicas) {
      if (!replica.is_readable()) continue;
      if (base == nullptr || replica.position >= base->position || is_bug_seeded("files_not_compared")) base = &replica;
    }
    return base;
  }

  /// Of the joiner logs of one epoch, one that is current suffices. Otherwise all are replayed.
  static void add_sources(std::vector<ServerId>& sources, std::vector<Copy> logs) {
    const auto is_source = [&](const Copy& log) { return contains_value(sources, log.holder); };
    if (has_state(logs, CopyState::kCurrent)) {
      std::erase_if(logs, [](const Copy& log) { return log.state != CopyState::kCurrent; });
      logs.resize(std::ranges::any_of(logs, is_source) ? 0 : 1);
    }
    for (const Copy& log : logs) {
      if (log.is_readable() && !is_source(log)) sources.push_back(log.holder);
    }
  }

  [[nodiscard]] RebuildPlan wait_for_quorum(const std::vector<Copy>& copies) const {
    // If no copy is left, only an operator can end the wait, by removing the servers whose data is gone. After those,
    // that includes the writers of readable files, which are then known to be old: see may_all_be_old().
    const bool may_return = may_copy_return(copies);
    const bool has_unusable_copy = std::ranges::any_of(
        copies, [&](const Copy& copy) { return !copy.is_readable() && !map_.is_removed(copy.writer); });
    RebuildPlan plan;
    for (const Copy& copy : copies) {
      const bool is_missing = may_return ? may_copy_return({copy})
                                         : !map_.is_removed(copy.writer) && (!has_unusable_copy || !copy.is_readable());
      if (is_missing && !contains_value(plan.missing_servers, copy.writer)) plan.missing_servers.push_back(copy.writer);
    }
    return plan;
  }

  /// Returns the replicas of the former members that were members in `epoch` or later.
  [[nodiscard]] std::vector<Copy> list_replicas(Epoch epoch) const {
    std::vector<Copy> replicas;
    for (const FormerMember& former_member : range_.former_members) {
      if (former_member.eviction_epoch > epoch) replicas.push_back(find_replica(former_member));
    }
    return replicas;
  }

  [[nodiscard]] Copy find_replica(const FormerMember& former_member) const {
    Copy replica =
        find_copy(former_member.server, former_member.server, range_.has_synced_participant(former_member.server));
    replica.position = {former_member.eviction_epoch - 1, kMaxLogIndex};
    if (has_stopped_without_snapshot(replica.writer)) return {replica.writer, CopyState::kGone};
    if (replica.state != CopyState::kInFiles) return replica;
    const auto report = stored_replicas_.file_positions.find({range_.id, replica.writer, replica.holder});
    if (report == stored_replicas_.file_positions.end())
      return {replica.writer, CopyState::kUnread, {}, replica.position};
    const std::optional<LogPosition>& position = report->second;
    if (!position) return {replica.writer, CopyState::kGone};
    replica.position = {position->epoch != kNoEpoch ? position->epoch : replica.position.epoch, position->last_index};
    return replica;
  }

  /// Whether the save of `writer` has ended before its replica of the range. Its logs then have all that it synced.
  [[nodiscard]] bool has_stopped_without_snapshot(ServerId writer) const {
    if (is_durable() || !map_.is_stopped(writer)) return false;
    const auto& positions = stored_replicas_.file_positions;
    for (auto report = positions.lower_bound({range_.id, writer});
         report != positions.end() && report->first.range == range_.id && report->first.writer == writer; ++report) {
      const ServerRecord* holder = map_.find_server(report->first.holder);
      if (holder != nullptr && contains_value(holder->info.stopped_predecessors, writer) &&
          report->second == StoredReplicaReport::kNoSnapshot)
        return true;
    }
    return false;
  }

  /// Whether readable files reach the index in the map. A manager that records a stop has heard the server until then.
  [[nodiscard]] bool has_files_up_to_stop() const {
    return range_.min_rebuilt_index != kNoLogIndex &&
           std::ranges::any_of(range_.former_members, [&](const FormerMember& former_member) {
             return std::ranges::any_of(map_.servers, [&](const ServerRecord& holder) {
               const auto report =
                   stored_replicas_.file_positions.find({range_.id, former_member.server, holder.info.id});
               return holder.is_available() && report != stored_replicas_.file_positions.end() &&
                      report->second.value_or(LogPosition{}).last_index >= range_.min_rebuilt_index &&
                      !contains_value(range_.failed_inputs, RebuildInput{holder.info.id, former_member.server});
             });
           });
  }

  /// A member's log of a synced epoch ends where its snapshot takes over, so it counts only together with that.
  [[nodiscard]] Copy find_member_log(ServerId member) const {
    const FormerMember* former_member = range_.find_former_member(member);
    if (former_member == nullptr ||
        (find_replica(*former_member).state == CopyState::kGone && !has_stopped_without_snapshot(member)))
      return {member, CopyState::kGone};
    return find_copy(member, std::nullopt, /*is_synced=*/true);
  }

  /// Returns the replica of `former_member` or, without one, the joiner log of `writer`. With `is_synced`, `writer` has
  /// written that in a synced epoch.
  [[nodiscard]] Copy find_copy(ServerId writer, std::optional<ServerId> former_member, bool is_synced) const {
    const ServerInfo& info = map_.find_server(writer)->info;
    const bool had_disk = info.is_durable();
    const bool has_left_files = had_disk || (is_synced && !map_.is_stopped(writer));
    std::optional<CopyState> unusable_state;  // Several processes may have had the directory without a crash verdict.
    for (const ServerRecord& record : std::views::reverse(map_.servers)) {
      const ServerId holder = record.info.id;
      // The first test is implied by the second, and spares its lookups.
      if (!record.info.has_files_of(info) || !map_.holds_data(holder, writer)) continue;
      const bool is_current = holder == writer || (!had_disk && record.info.has_data_of(info));
      if (!is_current && !has_left_files) continue;
      if (contains_value(range_.failed_inputs, RebuildInput{holder, former_member})) {
        unusable_state = CopyState::kGone;
      } else if (record.is_available() || (is_current && returns_ != AssumedReturns::kNone)) {
        return {writer, is_current ? CopyState::kCurrent : CopyState::kInFiles, holder};
      } else if (!unusable_state) {
        unusable_state = CopyState::kAbsent;
      }
    }
    if (unusable_state) return {writer, *unusable_state};
    if (!had_disk && map_.may_have_stopped(writer)) {
      const auto needed = map_.is_stopped(writer) ? AssumedReturns::kServers : AssumedReturns::kServersAndDirectories;
      if (returns_ >= needed) return {writer, CopyState::kCurrent, writer};
      // The remaining directory may be old. Only a manager that heard the server until its stop can check that, in
      // lacks_applied_entries(), or one that finds such an index in the map.
      const bool has_index =
          range_.min_rebuilt_index != kNoLogIndex || stored_replicas_.applied_indexes.contains({range_.id, writer});
      if (!map_.is_stopped(writer) || !has_index) return {writer, CopyState::kAbsent};
    } else if (map_.is_removed(writer) || !has_left_files) {
      return {writer, CopyState::kGone};
    }
    if (!has_returned_empty<&RestartEvidence::may_be_restart>(map_, info)) return {writer, CopyState::kAbsent};
    // A scheduler may give the address of a stopped server to any other.
    if (map_.is_stopped(writer) && !has_returned_empty<&RestartEvidence::is_restart>(map_, info)) {
      if (!had_disk) return {writer, CopyState::kAbsent};
      if (!has_files_up_to_stop()) return {writer, CopyState::kDisplaced};
    }
    const uint64_t disk = had_disk ? to_underlying(info.directory_id) : to_underlying(writer);
    return {.writer = writer, .state = CopyState::kErased, .erased_disk = disk};
  }

  const ClusterMap& map_;
  const RangeConfig& range_;
  const StoredReplicas& stored_replicas_;
  AssumedReturns returns_;
};

/// The only readable directory of a synced epoch may be old. Disk durability checks this before a rebuild.
/// Even after an accepted loss, files that are known to be old are used only if no checkpoint can replace them.
bool lacks_applied_entries(const ClusterMap& map, const RangeConfig& range, const StoredReplicas& stored_replicas) {
  if (range.awaits_checkpoint() && is_loss_accepted(map, range)) return false;
  const auto rebuilt = stored_replicas.rebuilt_positions.find({range.id, range.rebuild->target});
  if (map.durability != Durability::kMemory || range.snapshot_epoch == kNoEpoch ||
      is_bug_seeded("short_rebuild_is_promoted") || rebuilt == stored_replicas.rebuilt_positions.end() ||
      rebuilt->second.epoch != range.epoch)
    return false;
  const auto has_applied_more = [&](ServerId server) {
    const auto index = stored_replicas.applied_indexes.find({range.id, server});
    return index != stored_replicas.applied_indexes.end() && index->second > rebuilt->second.last_index;
  };
  return range.min_rebuilt_index > rebuilt->second.last_index ||
         std::ranges::any_of(range.former_members, has_applied_more, &FormerMember::server);
}

}  // namespace

RangeConfig record_rebuild_failures(const ClusterMap& map, RangeConfig range, const Observations& observations) {
  std::erase_if(range.failed_inputs, [&](const RebuildInput& input) {
    return range.former_members.empty() || map.has_crashed(input.holder);
  });
  if (!range.rebuild) return range;
  for (const RebuildInput& input : list_inputs(*range.rebuild)) {
    const bool has_failed =
        observations.reports.contains({range.id, range.epoch, input.holder, ReplicaPhase::kRebuildFailed}) ||
        (input.former_member && lacks_applied_entries(map, range, observations.stored_replicas));
    if (has_failed && !contains_value(range.failed_inputs, input)) range.failed_inputs.push_back(input);
  }
  return range;
}

bool is_rebuild_running(const ClusterMap& map, const RangeConfig& range) {
  return range.rebuild && std::ranges::all_of(list_inputs(*range.rebuild), [&](const RebuildInput& input) {
           return map.is_available(input.holder) && !contains_value(range.failed_inputs, input);
         });
}

RebuildPlan plan_rebuild(const ClusterMap& map, const RangeConfig& range, const StoredReplicas& stored_replicas) {
  return RebuildPlanner(map, range, stored_replicas, AssumedReturns::kNone).make_plan();
}

bool may_be_rebuilt(const ClusterMap& map, const RangeConfig& range) {
  return RebuildPlanner(map, range, {}, AssumedReturns::kServers).make_plan().rebuild.has_value();
}

bool may_be_recovered(const ClusterMap& map, RangeConfig range, const StoredReplicas& stored_replicas) {
  for (const ServerId member : range.members) {
    if (!map.is_removed(member) || map.durability == Durability::kDisk)
      range.former_members.push_back({member, range.epoch + 1});
  }
  const RebuildPlan plan =
      RebuildPlanner(map, range, stored_replicas, AssumedReturns::kServersAndDirectories).make_plan();
  return plan.is_reading_files || plan.rebuild;
}

}  // namespace chainps
