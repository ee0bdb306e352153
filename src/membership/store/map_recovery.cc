#include "membership/store/map_recovery.h"

#include <ranges>
#include <set>

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"
#include "membership/decision/voters.h"
#include "membership/status/cluster_status.h"
#include "ring/restart.h"

namespace chainps {
namespace {

/// Returns the servers from whose data any later epoch of a range must start.
std::set<ServerId> list_range_witnesses(const ClusterMap& map) {
  std::set<ServerId> witnesses;
  for (const RangeConfig& range : map.ranges) {
    // While a range has members, a former member is useless without the log of a current joiner.
    const auto servers = range.members.empty() ? range.list_referenced_servers() : range.list_participants();
    witnesses.insert(servers.begin(), servers.end());
  }
  return witnesses;
}

/// An operator may discard such a server at any time, so it counts as one that the map does not list.
bool is_drained(const ClusterMap& map, const ServerRecord& record) {
  return record.is_drain_requested && map.count_held_ranges(record.info.id) == 0;
}

std::set<ServerId> list_witnesses(const ClusterMap& map) {
  std::set<ServerId> witnesses = list_range_witnesses(map);
  for (const ServerRecord& record : map.servers) {
    if (record.is_available() && !is_drained(map, record)) witnesses.insert(record.info.id);
  }
  return witnesses;
}

/// If an old data directory confirms the map, only the other participants of a lost epoch know of that. They may be any
/// servers that returned after an eviction, a crash or a stop.
void add_witnesses_for_old_directories(const ClusterMap& map, std::set<ServerId>& witnesses) {
  for (const ServerRecord& record : map.servers) {
    if (record.may_have_data() && !is_drained(map, record)) witnesses.insert(record.info.id);
  }
}

/// Invariant: no recovery abandons the map of a server without which a range cannot continue. That server would refuse
/// the recovered map, and an operator could add it only by emptying its data directory. Its crash verdict may be wrong.
void add_witnesses_for_rebuild(const ClusterMap& map, const RangeConfig& range, std::set<ServerId>& witnesses) {
  for (const ServerId server : range.list_referenced_servers()) {
    if (!map.is_removed(server)) witnesses.insert(server);
  }
}

/// Members that have crashed confirm with the files of their synced epochs. Returns whether the confirming servers also
/// have a replica to which a rebuild can apply those logs: in memory, in stop files or in a complete snapshot.
bool has_confirmed_replica(const ClusterMap& map, const RangeConfig& range, const ServerViews& servers,
                           const std::map<ServerId, const ServerInfo*>& confirmers) {
  std::vector<ServerId> writers = range.members;
  for (const FormerMember& former_member : range.former_members) writers.push_back(former_member.server);
  const auto is_snapshot = [&](const StoredReplicaReport& report) {
    return report.range == range.id && report.position && report.position->epoch >= range.get_first_logged_epoch();
  };
  const auto has_snapshot = [&](const ThreadView& thread) {
    return std::ranges::any_of(thread.heartbeat.stored_replicas, is_snapshot);
  };
  return std::ranges::any_of(writers, [&](ServerId writer) {
    const ServerInfo& info = map.find_server(writer)->info;
    return std::ranges::any_of(confirmers, [&](const auto& entry) {
      return entry.second->has_data_of(info) ||
             (entry.second->has_files_of(info) && std::ranges::any_of(servers.at(entry.first).threads, has_snapshot));
    });
  });
}

/// Whether the machine of `witness` has returned without its data, so that waiting for it would reveal nothing.
bool has_returned_without_data(const ServerInfo& witness, const ServerViews& servers) {
  // A later process with its data may still confirm, unless it has fallen silent before the return, as in a power loss.
  constexpr Duration kSuccessorSilence = 1s;
  const TimePoint witness_time = servers.at(witness.id).threads.front().receive_time;
  TimePoint data_time = witness_time;
  TimePoint name_time = witness_time;
  TimePoint directory_time = witness_time;
  TimePoint address_time = witness_time;
  for (const auto& [id, server] : servers) {
    const TimePoint receive_time = server.threads.front().receive_time;
    // Only a new map can withdraw a false crash verdict, and there is none before the recovery ends.
    if (server.is_presumed_dead() && server.is_disconnected()) continue;
    // The manager also remembers the processes that had this name before the witness.
    if (!server.has_reported() || receive_time <= witness_time) continue;
    if (server.info.has_promises_of(witness)) {
      data_time = std::max(data_time, receive_time + kSuccessorSilence);
    } else {
      const RestartEvidence evidence = classify_restart(server.info, witness);
      if (evidence.has_same_name) name_time = std::max(name_time, receive_time);
      if (evidence.has_same_directory) directory_time = std::max(directory_time, receive_time);
      if (evidence.has_same_address) address_time = std::max(address_time, receive_time);
    }
  }
  // A copy of the directory may start while the witness still runs, so some process must also have its address. These
  // are two processes if servers have exchanged their addresses.
  return std::max(name_time, std::min(directory_time, address_time)) > data_time;
}

bool is_one_machine(const ClusterMap& map, const std::vector<ServerId>& servers) {
  const ServerInfo& first = map.find_server(servers.front())->info;
  return std::ranges::all_of(servers, [&](ServerId server) {
    const ServerInfo& info = map.find_server(server)->info;
    return info.has_data_of(first) || first.has_data_of(info);
  });
}

bool has_confirmed_map(const ClusterMap& map, const MapFence& fence, const ThreadView& thread) {
  const ServerHeartbeat& heartbeat = thread.heartbeat;
  if (heartbeat.cluster_id != map.cluster_id || heartbeat.map_version > map.version) return false;
  // Only a rollback that nothing revealed can have forked the lineage. An operator must then choose a branch.
  if (map.version - heartbeat.map_version < map.lineage.size() && !contains_value(map.lineage, heartbeat.map_tag))
    return false;
  if (map.version >= fence.min_version) return heartbeat.promise.map_version == map.version;
  return heartbeat.promise.fence == fence;
}

/// Whether the very version of `map` may have evicted a member of the range at `range_index`. An earlier version has
/// committed before any rollback, because no manager proposes a successor of a map without a confirmed term.
bool has_new_eviction(const ClusterMap& map, size_t range_index) {
  const RangeConfig& range = map.ranges[range_index];
  const bool is_unchanged =
      map.ages.version == map.version && range_index < map.ages.ranges.size() && map.ages.ranges[range_index] > 0;
  return !is_unchanged && find_element(range.former_members, range.epoch, &FormerMember::eviction_epoch) != nullptr &&
         !range.members.empty() && std::ranges::none_of(range.members, std::bind_front(&ClusterMap::has_crashed, &map));
}

/// Whether a later process on the data directory of a member of `range` confirms, and has inherited `map` itself.
bool has_inherited_map(const ClusterMap& map, const RangeConfig& range, const ServerViews& servers,
                       const std::map<ServerId, const ServerInfo*>& confirmers) {
  const auto has_map = [&](const ThreadView& thread) { return thread.heartbeat.map_version == map.version; };
  return std::ranges::any_of(range.members, [&](ServerId member) {
    return std::ranges::any_of(confirmers, [&](const auto& entry) {
      return entry.second->has_promises_of(map.find_server(member)->info) &&
             std::ranges::any_of(servers.at(entry.first).threads, has_map);
    });
  });
}

/// Returns the former members that are still members in the latest epoch that a confirming member has adopted. The swap
/// that evicted them may have been pending during the rollback, while they continued under the lost maps.
std::set<ServerId> list_unadopted_evictions(const ClusterMap& map, const ServerViews& servers,
                                            const std::map<ServerId, const ServerInfo*>& confirmers) {
  std::set<ServerId> evicted_servers;
  for (size_t range_index = 0; range_index < map.ranges.size(); ++range_index) {
    const RangeConfig& range = map.ranges[range_index];
    Epoch adopted_epoch = kNoEpoch;
    for (const ServerId member : range.members) {
      const ReplicaReport* report = confirmers.contains(member) ? servers.at(member).find_report(range) : nullptr;
      if (report != nullptr) adopted_epoch = std::max(adopted_epoch, report->epoch);
    }
    // Members that have restarted report no epoch.
    if (adopted_epoch == kNoEpoch &&
        (!has_new_eviction(map, range_index) || has_inherited_map(map, range, servers, confirmers)))
      continue;
    for (const auto& [server, eviction_epoch] : range.former_members) {
      if (eviction_epoch == range.epoch && adopted_epoch < range.epoch && !map.is_removed(server))
        evicted_servers.insert(server);
    }
  }
  return evicted_servers;
}

/// A lost map may have promoted these joiners, and told the former members, which are no witnesses, to drop their
/// replicas. Restarting the copies would then leave fewer replicas than either map lists.
void promote_caught_up_joiners(const ClusterMap& map, const ServerViews& servers, RangeConfig& range) {
  for (const ServerId joiner : std::vector(range.joiners)) {
    if (range.members.size() >= map.replica_count || !map.is_available(joiner)) continue;
    const ReplicaReport* report = servers.at(joiner).find_report(range);
    if (report == nullptr || report->epoch != range.epoch || report->phase != ReplicaPhase::kCaughtUp) continue;
    record_probe("recovery_promotes_joiner");
    range.members.push_back(joiner);
    range.is_lost = false;
    if (range.members.size() == map.replica_count) range.crash_count = 0;
    std::erase(range.joiners, joiner);
    std::erase_if(range.former_members,
                  [&](const FormerMember& former_member) { return former_member.server == joiner; });
  }
}

}  // namespace

RecoveryProgress assess_recovery(const ClusterMap& map, const MapFence& fence, RecoveryCause cause,
                                 const ServerViews& servers, const ServerThreads& replaced_threads,
                                 const std::vector<ServerId>& removed_servers) {
  const bool is_recovered = map.version >= fence.min_version;
  std::set<ServerId> witnesses = list_witnesses(map);
  std::map<ServerId, const ServerInfo*> confirmers;
  for (const auto& [id, server] : servers) {
    const auto has_confirmed = [&](const ThreadView& thread) { return has_confirmed_map(map, fence, thread); };
    if (std::ranges::all_of(server.threads, has_confirmed)) confirmers[id] = &server.info;
  }
  std::set<ServerId> range_witnesses = list_range_witnesses(map);
  if (!is_recovered) range_witnesses.merge(list_unadopted_evictions(map, servers, confirmers));
  witnesses.insert(range_witnesses.begin(), range_witnesses.end());
  const auto is_confirmed = [&](ServerId witness) {
    const ServerInfo& info = map.find_server(witness)->info;
    return std::ranges::any_of(confirmers, [&](const auto& entry) {
      return entry.second->has_promises_of(info) || is_bug_seeded("one_witness_confirms_map");
    });
  };
  // Each of these servers ended its roles and then stored its map, and no later process has replaced that. Another
  // server could reveal more only if they all were old copies, as after the return to a backup of the whole cluster.
  const bool is_complete_stop = std::ranges::all_of(range_witnesses, [&](ServerId witness) {
    return std::ranges::any_of(
        confirmers, [&](const auto& entry) { return contains_value(entry.second->stopped_predecessors, witness); });
  });
  if (is_complete_stop) witnesses = range_witnesses;
  for (const RangeConfig& range : map.ranges) {
    if (is_recovered) break;
    if (std::ranges::none_of(range.members, is_confirmed) || !has_confirmed_replica(map, range, servers, confirmers))
      add_witnesses_for_rebuild(map, range, witnesses);
  }
  const bool relies_on_files = std::ranges::any_of(
      witnesses, [&](ServerId witness) { return !confirmers.contains(witness) && is_confirmed(witness); });
  if (is_recovered || cause == RecoveryCause::kRestart) {
    std::erase_if(witnesses, std::bind_front(&ClusterMap::is_removed, &map));
  } else if (relies_on_files && !is_complete_stop) {
    add_witnesses_for_old_directories(map, witnesses);
  }
  std::set<ServerId> confirmer_ids;
  for (const auto& [id, info] : confirmers) confirmer_ids.insert(id);
  const bool has_quorum_of_voters = !is_recovered && has_voter_quorum(map, witnesses, confirmer_ids);
  const bool has_confirmed_witness = std::erase_if(witnesses, is_confirmed) > 0;
  // A delayed heartbeat may have registered a server of a replaced cluster. A thread that has adopted such a
  // map has had none of this cluster, and never adopts one.
  const auto needs_no_promise = [&](ServerId witness) {
    uint32_t thread_index = 0;
    return std::ranges::all_of(servers.at(witness).threads, [&](const ThreadView& thread) {
      return replaced_threads.contains({witness, thread_index++}) || has_confirmed_map(map, fence, thread);
    });
  };
  if (has_confirmed_witness) std::erase_if(witnesses, needs_no_promise);

  RecoveryProgress progress{.missing_witnesses = {witnesses.begin(), witnesses.end()},
                            .is_conclusive = is_recovered || (witnesses.empty() && !relies_on_files)};
  std::vector<ServerId> awaited;
  for (const ServerId witness : witnesses)
    (contains_value(removed_servers, witness) ? progress.removed_witnesses : awaited).push_back(witness);

  const auto is_range_witness = [&](ServerId witness) { return range_witnesses.contains(witness); };
  if (std::ranges::any_of(progress.removed_witnesses, is_range_witness)) {
    progress.basis = RecoveryBasis::kAcceptedLoss;
  } else if (std::ranges::all_of(range_witnesses, [&](ServerId witness) { return confirmers.contains(witness); })) {
    progress.basis = RecoveryBasis::kLiveWitnesses;
  }

  // Invariant: only the voters let step 2 leave out a silent server of a range. It could otherwise have continued with
  // servers that this map does not list, and a later recovery from the same map could hear only that server, and repeat
  // this one's version. If it has followed a lost map, it refuses the recovered one, whose basis is kDirectories.
  // In step 4 one holder of the recovered map suffices, because any later recovery hears it.
  const auto is_empty = [&](ServerId witness) {
    return has_returned_without_data(map.find_server(witness)->info, servers);
  };
  progress.has_quorum = awaited.empty() || (cause == RecoveryCause::kRestart && !confirmers.empty() &&
                                            (progress.basis == RecoveryBasis::kLiveWitnesses || has_quorum_of_voters ||
                                             std::ranges::all_of(awaited, is_empty) ||
                                             (is_recovered && has_confirmed_witness && is_one_machine(map, awaited))));
  return progress;
}

bool awaits_confirmation(const ClusterMap& map, const std::optional<MapFence>& fence) {
  return fence && (*fence == MapFence{} || map.version < fence->min_version);
}

bool has_unconfirmed_new_eviction(const ClusterMap& map, const std::optional<MapFence>& fence) {
  return awaits_confirmation(map, fence) && std::ranges::any_of(std::views::iota(size_t{0}, map.ranges.size()),
                                                                std::bind_front(has_new_eviction, std::cref(map)));
}

bool has_bypassed_map(const ClusterMap& other, const ClusterMap& map) {
  return other.cluster_id == map.cluster_id && other.version >= map.version && map.lineage.size() > 1 &&
         contains_value(other.lineage, map.lineage.rbegin()[1]) && !contains_value(other.lineage, map.lineage.back());
}

bool has_unconfirmed_eviction(const ClusterMap& map, const std::optional<MapFence>& fence) {
  if (!awaits_confirmation(map, fence)) return false;
  return std::ranges::any_of(map.ranges, [](const RangeConfig& range) {
    return find_element(range.former_members, range.epoch, &FormerMember::eviction_epoch) != nullptr;
  });
}

Status describe_recovery(const ClusterMap& map, const RecoveryProgress& progress) {
  if (progress.has_quorum) {
    return make_status(StatusCode::kDataLoss, "etcd may have lost maps after version {}; the servers are confirming it",
                       map.version);
  }
  return make_status(StatusCode::kDataLoss,
                     "etcd may have lost maps after version {}; waiting for servers [{}] to confirm it. If they can "
                     "never return: {}",
                     map.version, map.format_names(progress.missing_witnesses),
                     format_removal_command(progress.missing_witnesses));
}

MapDecision decide_recovered_map(const ClusterMap& map, const MapFence& fence, const ServerViews& servers,
                                 const std::vector<ServerId>& removed_servers) {
  MapDecision decision{map, {fmt::format("continues from map {}, after etcd may have lost records", map.version)}};
  for (const ServerId server : removed_servers) {
    decision.map.find_server(server)->state = ServerState::kRemoved;
    decision.reasons.push_back(
        fmt::format("an operator accepted the loss of what only server {} held", map.format_names({server})));
  }
  for (RangeConfig& range : decision.map.ranges) {
    promote_caught_up_joiners(decision.map, servers, range);
    // No epoch exceeds the version of its map, so this one is above every lost epoch.
    range.epoch = std::max(range.epoch + 1, Epoch{to_underlying(fence.min_version)});
    if (!range.members.empty()) decision.map.record_serving_epoch(range);
  }
  return decision;
}

}  // namespace chainps
