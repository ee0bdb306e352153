#include "membership/status/cluster_status.h"

#include "base/containers.h"
#include "base/log.h"
#include "membership/decision/rebuild_decision.h"
#include "membership/decision/voters.h"
#include "membership/detection/reachability.h"

namespace chainps {
namespace {

ServerStatus describe_server(const ServerView& server, Duration failure_timeout, TimePoint now) {
  const ServerHeartbeat& heartbeat = server.threads.front().heartbeat;
  ServerStatus status{.info = server.info,
                      .is_reachable = server.is_heard_within(failure_timeout, now),
                      .silence = server.get_silence(now),
                      .map_version = heartbeat.map_version,
                      .allocated_bytes = heartbeat.allocated_bytes,
                      .memory_limit_bytes = heartbeat.memory_limit_bytes};
  if (status.is_reachable) status.missing_save_bytes = heartbeat.missing_save_bytes;
  if (status.is_reachable) status.late_save_bytes = heartbeat.late_save_bytes;
  status.stop_error = server.stop.write_error;
  if (server.stop.phase != StopPhase::kRunning) {
    status.stop_phase = server.stop.phase;
    status.silence = std::min(status.silence, now - server.stop_notice_time);
  }
  for (const ThreadView& thread : server.threads) {
    status.replicas.insert(status.replicas.end(), thread.heartbeat.replicas.begin(), thread.heartbeat.replicas.end());
    status.disk_delay = std::max(status.disk_delay, thread.heartbeat.disk_delay);
    status.repair_traffic.row_bytes += thread.heartbeat.repair_traffic.row_bytes;
    status.repair_traffic.total_bytes += thread.heartbeat.repair_traffic.total_bytes;
  }
  return status;
}

/// A name would mean the process that has replaced the missing one.
std::string format_server_ids(const std::vector<ServerId>& servers) {
  std::string ids;
  for (const ServerId server : servers) ids += fmt::format(" {:016x}", to_underlying(server));
  return ids;
}

/// Returns an empty string unless `server` is heard, but is not admitted because others cannot connect to it.
std::string describe_connection_fault(const ClusterMap& map, const ServerViews& servers, AdmissionCheck& admission,
                                      const ServerView& server, Duration failure_timeout, TimePoint now) {
  // The connections to a server that has just appeared may still be opening.
  if (server.is_available() || !server.is_heard_within(failure_timeout, now) ||
      now - server.last_silent_time < 2 * failure_timeout)
    return {};
  if (server.probe_state != ProbeState::kOpen) {
    return fmt::format("its address {} does not lead to it; check --advertise", server.info.address);
  }
  std::vector<ServerId> peers = admission.list_obstacles(server);
  std::erase_if(peers, [&](ServerId peer) { return get_reachability(server, servers.at(peer)) != Reachability::kCut; });
  return peers.empty() ? "" : "it cannot connect with " + map.format_names(peers);
}

std::string describe_rebuild(const ClusterMap& map, const RangeConfig& range, const ServerView& target) {
  const ReplicaReport* report = target.find_report(range);
  const ReplicaPhase phase = report != nullptr && report->epoch == range.epoch ? report->phase : ReplicaPhase::kCopying;
  if (phase == ReplicaPhase::kCaughtUp) {
    return fmt::format("rebuilt on {}; waiting for more servers with memory for it: start or remove the stopped ones",
                       target.info.name);
  }
  if (phase == ReplicaPhase::kRebuildFailed) {
    return fmt::format("the rebuild on {} failed; waiting for a former member", target.info.name);
  }
  if (report != nullptr && report->epoch == range.epoch && report->awaited_removal != ServerId{}) {
    return fmt::format(
        "a snapshot of {} is damaged. The other log has every push, unless it is old or damaged too. To continue from "
        "it: {}",
        map.format_names({report->awaited_removal}), format_removal_command({report->awaited_removal}));
  }
  return fmt::format("rebuilding on the former member {}", target.info.name);
}

/// Returns the servers to remove so that `range` continues from its files. If those are known to lack applied entries,
/// or no file of a later epoch has returned, `missing_servers` do not suffice: see is_loss_accepted().
std::vector<ServerId> list_required_removals(const ClusterMap& map, const RangeConfig& range,
                                             const StoredReplicas& stored_replicas,
                                             std::vector<ServerId> missing_servers) {
  ClusterMap next_map = map;
  for (size_t removed_count = 0; removed_count < missing_servers.size();) {
    for (; removed_count < missing_servers.size(); ++removed_count)
      next_map.find_server(missing_servers[removed_count])->state = ServerState::kRemoved;
    for (const ServerId server : plan_rebuild(next_map, range, stored_replicas).missing_servers) {
      if (map.has_crashed(server) && !contains_value(missing_servers, server)) missing_servers.push_back(server);
    }
  }
  return missing_servers;
}

/// Returns the former members that may have left files of `range`, and on whose data directories no server runs.
std::vector<ServerId> list_absent_writers(const ClusterMap& map, const RangeConfig& range) {
  std::vector<ServerId> writers;
  for (const auto& [server, eviction_epoch] : range.former_members) {
    const auto is_holder = [&, writer = server](const ServerRecord& record) {
      return record.is_available() && map.holds_data(record.info.id, writer);
    };
    const bool may_have_files = map.find_server(server)->may_have_data() || range.has_synced_participant(server);
    if (may_have_files && !map.is_removed(server) && std::ranges::none_of(map.servers, is_holder))
      writers.push_back(server);
  }
  return writers;
}

/// `range` is kept on disks, and has neither an available member nor a running rebuild.
std::string describe_wait_for_files(const ClusterMap& map, RangeConfig range, const StoredReplicas& stored_replicas) {
  for (const ServerId member : range.members) range.former_members.push_back({member, range.epoch + 1});
  RebuildPlan plan = plan_rebuild(map, range, stored_replicas);
  if (plan.is_reading_files) return "the servers are reading their files of it";
  if (plan.rebuild) return "its files are ready; waiting for the managers to start the rebuild";
  const bool has_replica = !plan.missing_servers.empty();
  const std::vector<ServerId> absent_writers = list_absent_writers(map, range);
  if (!has_replica) plan.missing_servers = absent_writers;
  if (plan.missing_servers.empty()) {
    return "waiting for a server with readable files of it; see the servers' logs, or restore a checkpoint";
  }
  const bool is_stopped = std::ranges::all_of(plan.missing_servers, std::bind_front(&ClusterMap::is_stopped, &map));
  const bool are_files_unreadable =
      std::ranges::find_first_of(plan.missing_servers, absent_writers) == plan.missing_servers.end();
  return fmt::format("{} {}. If they are gone: {}",
                     has_replica && (map.durability == Durability::kDisk || are_files_unreadable)
                         ? "the files that returned may be old; waiting for those of"
                     : is_stopped ? "stopped; start servers on the data directories of"
                                  : "no member is left; start servers on the data directories of",
                     map.format_names(plan.missing_servers),
                     format_removal_command(list_required_removals(map, range, stored_replicas, plan.missing_servers)));
}

/// Returns why `range` cannot serve, or an empty string.
std::string describe_stall(const ClusterMap& map, const RangeConfig& range, const ServerViews& servers,
                           const StoredReplicas& stored_replicas, Duration failure_timeout, TimePoint now) {
  const auto is_available = [&](ServerId server) { return map.is_available(server); };
  if (range.is_lost) return "lost: every complete replica crashed";
  // A chain that lies entirely on the evicted side of a cut keeps serving.
  const auto is_evicted_but_heard = [&](ServerId server) {
    return !is_available(server) && servers.at(server).is_heard_within(failure_timeout, now);
  };
  if (!range.members.empty() && range.joiners.empty() && std::ranges::all_of(range.members, is_evicted_but_heard))
    return {};
  const bool has_files =
      map.durability == Durability::kDisk || std::ranges::any_of(range.list_referenced_servers(), [&](ServerId server) {
        return map.may_have_stopped(server) || (map.has_crashed(server) && range.has_synced_participant(server));
      });
  if (has_files && std::ranges::none_of(range.members, is_available) && !is_rebuild_running(map, range)) {
    return describe_wait_for_files(map, range, stored_replicas);
  }
  if (range.rebuild) return describe_rebuild(map, range, servers.at(range.rebuild->target));
  std::vector<ServerId> failed = range.list_participants();
  std::erase_if(failed, [&](ServerId server) {
    // If all servers crash at once, closed connections are the only evidence until the failure timeout.
    const ServerView& view = servers.at(server);
    return is_available(server) && view.is_heard_within(failure_timeout, now) && !view.is_disconnected();
  });
  if (failed.empty()) return {};
  if (std::ranges::all_of(failed, is_available)) return fmt::format("no heartbeat from {}", map.format_names(failed));
  if (std::ranges::none_of(range.members, is_available)) {
    return fmt::format("no member is reachable; waiting for a former member or one of {}",
                       map.format_names(range.members));
  }
  std::string reason =
      fmt::format("too few reachable servers; waiting for a server to replace {}", map.format_names(failed));
  std::vector<ServerId> silent_servers = range.list_referenced_servers();
  std::erase_if(silent_servers,
                [&](ServerId server) { return map.find_server(server)->state != ServerState::kEvicted; });
  const auto is_stopped = std::bind_front(&ClusterMap::may_have_stopped, &map);
  if (map.durability == Durability::kDisk || silent_servers.empty() ||
      std::ranges::any_of(range.list_referenced_servers(), is_stopped))
    return reason;
  return fmt::format(
      "{}. One member cannot serve alone while {} may be running. If they have crashed: chainps remove{}", reason,
      map.format_names(silent_servers), format_server_ids(silent_servers));
}

}  // namespace

std::string format_removal_command(const std::vector<ServerId>& servers) {
  return "chainps remove --accept-data-loss" + format_server_ids(servers);
}

bool needs_checkpoint(const ClusterMap& map, MapVersion checkpoint_map_version) {
  const auto is_waiting = [&](const RangeConfig& range) {
    return range.awaited_checkpoint_version > checkpoint_map_version;
  };
  // A range that has all members again is about to remove the files of its stop, whose space a checkpoint may need.
  const auto is_idle = [&](const RangeConfig& range) {
    if (range.members.size() >= map.replica_count) return map.is_stable(range);
    return !range.members.empty() && range.joiners.empty() &&
           std::ranges::all_of(range.members, std::bind_front(&ClusterMap::is_available, &map));
  };
  return std::ranges::any_of(map.ranges, is_waiting) && std::ranges::all_of(map.ranges, is_idle);
}

StatusResponse describe_cluster(const ClusterMap& map, const ServerViews& servers, const ProgressMonitor& progress,
                                const ManagerSettings& settings, TimePoint now) {
  StatusResponse response{.is_healthy = !map.ranges.empty(),
                          .expected_server_count = settings.apply_origin(map.origin).server_count,
                          .map = map,
                          .protocol_version = kProtocolVersion,
                          .release = std::string(get_release_name())};
  for (const ServerRecord& record : map.servers) {
    response.servers.push_back(describe_server(servers.at(record.info.id), settings.failure_timeout, now));
  }
  for (const auto& [id, server] : servers) {
    if (!server.state && server.is_heard_within(settings.failure_timeout, now)) {
      response.servers.push_back(describe_server(server, settings.failure_timeout, now));
    }
  }
  AdmissionCheck admission(map, servers, settings.failure_timeout, now);
  for (ServerStatus& server : response.servers) {
    const ServerView& view = servers.at(server.info.id);
    for (const ThreadView& thread : view.threads) {
      const ServerId full_server = thread.heartbeat.full_server;
      if (server.is_reachable && map.find_server(full_server) != nullptr &&
          !contains_value(response.full_servers, full_server))
        response.full_servers.push_back(full_server);
      const uint32_t client_version = server.is_reachable ? thread.heartbeat.min_client_version : 0;
      if (client_version != 0 && (response.min_client_version == 0 || client_version < response.min_client_version))
        response.min_client_version = client_version;
    }
    server.fault = progress.describe_fault(view);
    if (server.fault.empty())
      server.fault = describe_connection_fault(map, servers, admission, view, settings.failure_timeout, now);
  }
  const StoredReplicas stored_replicas = collect_stored_replicas(servers);
  const std::vector<ServerId> awaited_voters = list_awaited_voters(map, servers, settings.failure_timeout, now);
  for (RangeConfig& range : response.map.ranges) {
    // The map keeps a loss until returned files have been read. An operator who is told of it would discard them.
    if (std::exchange(range.is_lost, false)) range.is_lost = !may_be_recovered(map, range, stored_replicas);
    std::string reason = describe_stall(map, range, servers, stored_replicas, settings.failure_timeout, now);
    const bool has_member = std::ranges::any_of(range.members, std::bind_front(&ClusterMap::is_available, &map));
    const bool has_rebuild_target = range.rebuild && map.is_available(range.rebuild->target);
    if (!reason.empty() && !awaited_voters.empty() && (has_member || has_rebuild_target)) {
      reason = "all servers but one have failed at once; start another on its data directory. If they are gone: " +
               format_removal_command(awaited_voters);
    }
    if (reason.empty()) reason = progress.describe_stall(range);
    if (!reason.empty() || !map.is_stable(range)) response.is_healthy = false;
    if (!reason.empty()) response.stalled_ranges.push_back({range.id, std::move(reason)});
  }
  return response;
}

}  // namespace chainps
