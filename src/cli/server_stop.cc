#include "cli/server_stop.h"

#include <atomic>
#include <system_error>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "cli/drain.h"
#include "client/blocking_calls.h"

// A scheduler sends SIGKILL about 30 s after SIGTERM. The timeouts leave most of that time to the disk.
namespace chainps {
namespace {

/// The managers are often stopped together with the servers.
constexpr DrainTimeouts kStopDrainTimeouts{.manager_call = 2s, .progress = 10s};
/// How long a drain continues while every member of one of the server's ranges is stopping.
constexpr Duration kLastCopyDrainTimeout = 10s;
/// The part of a scheduler's grace period that docs/stopping.md reserves for the drain.
constexpr Duration kDefaultDrainTimeout = 10s;
constexpr Duration kSavePollInterval = 10ms;

/// Whether every range that names `server` has another member that is not about to stop.
bool has_other_serving_members(const ClusterMap& map, ServerId server) {
  return std::ranges::all_of(map.ranges, [&](const RangeConfig& range) {
    const auto is_other = [&](ServerId member) {
      return member != server && map.find_server(member)->state == ServerState::kServing;
    };
    return !contains_value(range.list_referenced_servers(), server) || std::ranges::any_of(range.members, is_other);
  });
}

/// Returns a thread that begins the stop of `process`, and sets `lacks_targets`, once its map shows that the managers
/// must refuse its drain. Their answer may take a second, and meanwhile the server would receive more replicas from
/// other stopping servers than its disk can save.
std::jthread watch_drain_targets(ServerProcess& process, std::atomic<bool>& lacks_targets) {
  const auto poll_map = [&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kSavePollInterval)) {
      if (!process.lacks_drain_targets()) continue;
      process.advance_stop();
      write_log("leaving the service, because too few servers remain for a drain");
      lacks_targets = true;
      return;
    }
  };
  try {
    return std::jthread(poll_map);
  } catch (const std::system_error&) {
    return {};  // A task limit must not prevent the stop.
  }
}

/// Returns 0, which means no limit, if a SIGKILL leaves the replicas on disk anyway, or if a range of `server` has a
/// stopped server that has not been restarted. A scale-down of one server after another would otherwise stop all
/// members of that range before its first copy ends.
Duration choose_drain_timeout(const ClusterMap& map, ServerId server) {
  const auto is_still_stopped = [&](ServerId other) {
    return map.is_stopped(other) && std::ranges::none_of(map.servers, [&](const ServerRecord& record) {
             const ServerInfo& stopped = map.find_server(other)->info;
             return record.is_available() &&
                    (record.info.name == stopped.name || record.info.has_directory_of(stopped));
           });
  };
  const bool has_stopped_peer = std::ranges::any_of(map.ranges, [&](const RangeConfig& range) {
    return range.has_member(server) &&
           std::ranges::any_of(range.former_members, is_still_stopped, &FormerMember::server);
  });
  return has_stopped_peer || map.durability == Durability::kDisk ? Duration{} : kDefaultDrainTimeout;
}

void try_drain_server(ServerProcess& process, const ClusterFile& cluster, const TerminationSignals& signals,
                      std::optional<Duration> drain_timeout) {
  const TimePoint start_time = TimePoint::clock::now();
  const ServerId server = process.get_id();
  std::atomic<bool> lacks_targets = false;
  const std::jthread watcher = watch_drain_targets(process, lacks_targets);
  write_log("draining before the exit; a second signal skips the drain");
  TimePoint deadline = TimePoint::clock::now() + kLastCopyDrainTimeout;
  const bool is_timeout_explicit = drain_timeout.has_value();
  const auto check_drain = [&](const ClusterMap& map) {
    const TimePoint now = TimePoint::clock::now();
    if (signals.try_take_signal()) throw_error(StatusCode::kCancelled, "a second signal has arrived");
    if (lacks_targets) throw_error(StatusCode::kCancelled, "too few servers remain");
    const bool has_other_members = has_other_serving_members(map, server);
    if (has_other_members) deadline = now + kLastCopyDrainTimeout;
    if (now >= deadline) throw_error(StatusCode::kTimeout, "every member of a range is stopping");
    if (!drain_timeout) drain_timeout = choose_drain_timeout(map, server);
    if ((is_timeout_explicit || has_other_members) && *drain_timeout > 0s && now - start_time >= *drain_timeout)
      throw_error(StatusCode::kTimeout, "--drain-timeout of {} s has expired", *drain_timeout / 1s);
  };
  try {
    drain_servers(cluster, {.action = ServerAction::kDrainForRestart, .servers = {server}}, kStopDrainTimeouts,
                  check_drain);
  } catch (const Error& error) {
    write_warning("stopping without a complete drain: {}", error.get_status().message);
  }
}

/// Whether several members of `range` have snapshots of its current epoch, from which a rebuild can start.
bool has_current_snapshots(const StatusResponse& status, const RangeConfig& range) {
  return range.members.size() > 1 && std::ranges::all_of(range.members, [&](ServerId member) {
           const ServerStatus* server =
               find_element(status.servers, member, [](const ServerStatus& entry) { return entry.info.id; });
           const ReplicaReport* report = find_element(server->replicas, range.id, &ReplicaReport::range);
           return report != nullptr && report->snapshot_epoch == range.epoch;
         });
}

/// Invariant: a stop is not one of the two failures that a range tolerates, so `server` may discard its data only if no
/// rebuild can need it. That other members serve does not suffice, because both may crash before the repair ends.
bool is_dispensable(ServerId server, MapVersion adopted_version, const ClusterFile& cluster) {
  try {
    const StatusResponse status = fetch_status(cluster, kStopDrainTimeouts.manager_call);
    const ClusterMap& map = status.map;
    if (map.version < adopted_version || map.find_server(server) == nullptr || map.is_available(server)) return false;
    return std::ranges::all_of(map.ranges, [&](const RangeConfig& range) {
      return !contains_value(range.list_referenced_servers(), server) ||
             (!contains_value(range.list_participants(), server) && has_current_snapshots(status, range));
    });
  } catch (const Error&) {
    return false;
  }
}

/// The managers would take an earlier exit for a crash, and might let the last member serve alone or report a loss.
void wait_until_stop_is_confirmed(ServerId server, const ClusterFile& cluster, TimePoint deadline) {
  for (TimePoint now; (now = TimePoint::clock::now()) < deadline; std::this_thread::sleep_for(kSavePollInterval)) {
    try {
      const ClusterMap map = fetch_status(cluster, deadline - now).map;
      const bool is_unlisted = map.version != kNoMapVersion && map.find_server(server) == nullptr;
      if (is_unlisted || map.is_stopped(server) || map.is_removed(server)) return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the deadline ends the wait.
    }
  }
}

void save_replicas(ServerProcess& process, const ClusterFile& cluster) {
  write_log("saving the remaining replicas to {:?}", process.get_data_directory());
  const bool holds_data = process.advance_stop().holds_data;  // It sends no further heartbeat.
  const TimePoint deadline = TimePoint::clock::now() + kUnconfirmedStopDuration;
  for (bool has_warned = false;; std::this_thread::sleep_for(kSavePollInterval)) {
    const StopProgress progress = process.advance_stop();
    if (progress.is_stopped) break;
    if (!progress.has_write_error) continue;
    if (!progress.holds_data || is_dispensable(process.get_id(), progress.map_version, cluster)) {
      return write_warning("exiting without saving, because other servers hold every range");
    }
    if (!std::exchange(has_warned, true)) {
      write_error("this may become the last copy of a range, so the server retries until it is saved or replaced");
    }
  }
  std::this_thread::sleep_for(3 * kHeartbeatInterval);  // Lets the StopNotice reach every manager.
  if (holds_data && cluster.durability == Durability::kMemory)
    wait_until_stop_is_confirmed(process.get_id(), cluster, deadline);
  if (holds_data) throw_if_error(process.check_files());
  write_log("stopped");
}

}  // namespace

void stop_server_on_signal(ServerProcess& process, const ClusterFile& cluster, const TerminationSignals& signals,
                           std::optional<Duration> drain_timeout) {
  if (signals.wait_for_signal() != SIGINT) try_drain_server(process, cluster, signals, drain_timeout);
  save_replicas(process, cluster);
}

}  // namespace chainps
