#include "manager/server_stop.h"

#include <set>
#include <thread>

#include "base/error.h"
#include "client/blocking_calls.h"
#include "membership/decision/rebuild_decision.h"

namespace chainps {
namespace {

constexpr Duration kStopPollInterval = 100ms;
/// Enough for a manager to hear the running servers or etcd again, or to notice that it cannot.
constexpr size_t kRequiredIdlePollCount = 50;

bool has_stopped(const StatusResponse& status, const ServerStatus& server) {
  return server.stop_phase == StopPhase::kStopped || status.map.is_stopped(server.info.id);
}

/// Throws if `server` can be expected not to finish its stop.
void check_stop_progress(const ServerStatus& server, Duration timeout) {
  if (!server.stop_error.empty()) {
    throw_error(StatusCode::kIoError, "server {:?} cannot save its replicas, and retries while a range needs them: {}",
                server.info.name, server.stop_error);
  }
  if (server.silence >= timeout) {
    throw_error(StatusCode::kUnavailable,
                "server {:?} has been silent for {} s and may not have saved its replicas; see 'chainps status'",
                server.info.name, server.silence / 1s);
  }
}

/// Returns the status once the manager knows the model's servers, and every one of them that may be running has
/// stopped.
StatusResponse stop_running_servers(const ClusterFile& cluster, Duration timeout) {
  std::set<ServerId> asked_servers;
  size_t idle_poll_count = 0;
  for (TimePoint known_time = TimePoint::clock::now();; std::this_thread::sleep_for(kStopPollInterval)) {
    // Each poll may reach another manager. One that has just started, or is cut off, proves nothing by its silence.
    StatusResponse status = fetch_status(cluster, timeout);
    ServerActionRequest request{.action = ServerAction::kStop};
    size_t stopped_count = 0;
    bool is_any_saving = false;
    for (const ServerStatus& server : status.servers) {
      const ServerId id = server.info.id;
      const bool is_saving = server.stop_phase == StopPhase::kSaving && !status.map.has_crashed(id);
      is_any_saving = is_any_saving || is_saving;
      // After a crash, the other members' saves decide the outcome.
      const bool is_awaited = asked_servers.contains(id) && !status.map.has_crashed(id);
      if (has_stopped(status, server)) {
        stopped_count += asked_servers.count(id);
      } else if (server.is_reachable || is_saving || status.map.is_available(id) || is_awaited) {
        request.servers.push_back(id);
        if (asked_servers.contains(id)) check_stop_progress(server, timeout);
      }
    }
    const bool is_current = status.store_status.is_ok() || !request.servers.empty() || stopped_count > 0;
    if (!status.map.ranges.empty() && is_current) {
      // A manager that has just resumed from a pause may still describe an earlier stop.
      idle_poll_count = request.servers.empty() ? idle_poll_count + 1 : 0;
      if (request.servers.empty() && (stopped_count > 0 || idle_poll_count >= kRequiredIdlePollCount)) return status;
      known_time = TimePoint::clock::now();
    } else if (TimePoint::clock::now() - known_time >= timeout && !is_any_saving) {
      throw_error(StatusCode::kUnavailable,
                  "the managers have had no current cluster map for {} s, so some servers may not have stopped; see "
                  "'chainps status'",
                  timeout / 1s);
    }
    if (request.servers.empty()) continue;
    // A drained server goes first. It would become a joiner while the others stop, and the next start would need it.
    const auto drained_server = std::ranges::find_if(status.servers, [&](const ServerStatus& server) {
      const ServerRecord* record = status.map.find_server(server.info.id);
      return record != nullptr && record->is_drain_requested && status.map.count_held_ranges(server.info.id) == 0 &&
             server.is_reachable && server.stop_phase == StopPhase::kRunning && !has_stopped(status, server);
    });
    if (drained_server != status.servers.end()) request.servers = {drained_server->info.id};
    asked_servers.insert(request.servers.begin(), request.servers.end());
    call_manager<ServerActionResponse>(cluster, request, timeout);
  }
}

}  // namespace

void stop_all_servers(const ClusterFile& cluster, Duration timeout) {
  const StatusResponse status = stop_running_servers(cluster, timeout);
  ClusterMap map = status.map;  // It may not show the last stops yet.
  for (const ServerStatus& server : status.servers) {
    if (ServerRecord* record = map.find_server(server.info.id))
      record->state = has_stopped(status, server) ? ServerState::kStopped : ServerState::kCrashed;
  }
  for (const RangeConfig& range : map.ranges) {
    const bool has_saved_member = std::ranges::any_of(range.members, std::bind_front(&ClusterMap::is_stopped, &map));
    if (has_saved_member || may_be_rebuilt(map, range)) continue;
    // The stop may have interrupted a rebuild from files, which the next start repeats.
    if (map.durability == Durability::kDisk && may_be_recovered(map, range, {})) continue;
    throw_error(StatusCode::kDataLoss,
                "the reachable servers have stopped, but they lack a current replica of range {}; see 'chainps status'",
                to_underlying(range.id));
  }
}

}  // namespace chainps
