#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/blocking_calls.h"
#include "membership/rebuild_decision.h"

namespace chainps {
namespace {

constexpr Duration kStopPollInterval = 100ms;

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

/// Returns the status once every server that is reachable now has stopped.
StatusResponse stop_reachable_servers(const ClusterFile& cluster, Duration timeout) {
  StatusResponse status = fetch_status(cluster, timeout);
  ServerActionRequest request{.action = ServerAction::kStop};
  for (const ServerStatus& server : status.servers) {
    const bool is_saving = server.stop_phase == StopPhase::kSaving && !status.map.has_crashed(server.info.id);
    if (server.is_reachable || is_saving || status.map.is_available(server.info.id))
      request.servers.push_back(server.info.id);
  }
  while (!request.servers.empty()) {
    call_manager<ServerActionResponse>(cluster, request, timeout);
    std::this_thread::sleep_for(kStopPollInterval);
    status = fetch_status(cluster, timeout);
    std::erase_if(request.servers, [&](ServerId id) {
      const ServerStatus* server = find_element(status.servers, id, [](const auto& entry) { return entry.info.id; });
      if (server == nullptr || server->stop_phase == StopPhase::kStopped) return true;
      check_stop_progress(*server, timeout);
      return false;
    });
  }
  return status;
}

void run_stop(const ClusterArguments& target) {
  const StatusResponse status = stop_reachable_servers(ClusterFile::read(target.cluster_file), target.timeout);
  ClusterMap map = status.map;  // It may not show the last stops yet.
  for (const ServerStatus& server : status.servers) {
    if (ServerRecord* record = map.find_server(server.info.id))
      record->state = server.stop_phase == StopPhase::kStopped ? ServerState::kStopped : ServerState::kCrashed;
  }
  for (const RangeConfig& range : map.ranges) {
    const bool has_saved_member = std::ranges::any_of(range.members, std::bind_front(&ClusterMap::is_stopped, &map));
    if (has_saved_member || may_be_rebuilt(map, range)) continue;
    throw_error(StatusCode::kDataLoss,
                "the reachable servers have stopped, but they lack a current replica of range {}; see 'chainps status'",
                to_underlying(range.id));
  }
  fmt::print("The servers have saved the model and stopped. To continue, start them on the same data directories.\n");
}

}  // namespace

void add_stop_command(CLI::App& app) {
  add_cluster_command(app, "stop", "Make every server save its replicas to its data directory, and exit", run_stop);
}

}  // namespace chainps
