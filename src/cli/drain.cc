#include "cli/drain.h"

#include <thread>

#include "base/error.h"
#include "checkpoint/handover.h"
#include "client/blocking_calls.h"
#include "membership/decision/server_actions.h"
#include "membership/status/move_progress.h"

namespace chainps {
namespace {

constexpr Duration kMovePollInterval = 100ms;

}  // namespace

std::vector<ServerId> list_unreleased_servers(const StatusResponse& status) {
  std::vector<ServerId> servers;
  for (const ServerRecord& record : status.map.servers) {
    if (is_leaving(record) && !contains_value(status.catalog.released_servers, record.info.id))
      servers.push_back(record.info.id);
  }
  return servers;
}

std::string describe_handover(const StatusResponse& status) {
  const std::vector<ServerId> servers = list_unreleased_servers(status);
  if (servers.empty() || status.catalog.handover_error.empty()) return {};
  return fmt::format("{} may have the last copy of a checkpoint: {}", status.map.format_names(servers),
                     status.catalog.handover_error);
}

void wait_for_moves(const ClusterFile& cluster, DrainTimeouts timeouts, std::string_view goal,
                    const std::function<bool(const StatusResponse&)>& is_done) {
  for (MoveProgress progress(TimePoint::clock::now());; std::this_thread::sleep_for(kMovePollInterval)) {
    const StatusResponse status = fetch_status(cluster, timeouts.manager_call);
    if (is_done(status)) return;
    if (progress.observe_status(status, TimePoint::clock::now()) >= timeouts.progress) {
      const std::string handover = describe_handover(status);
      throw_error(StatusCode::kTimeout, "no progress for {} s while waiting for {}; {}", to_seconds(timeouts.progress),
                  goal, handover.empty() ? "see 'chainps status'" : handover);
    }
  }
}

void drain_servers(const ClusterFile& cluster, const ServerActionRequest& request, DrainTimeouts timeouts,
                   const std::function<void(const StatusResponse&)>& check_status) {
  call_manager<ServerActionResponse>(cluster, request, timeouts.manager_call);
  wait_for_moves(cluster, timeouts, "the drain", [&](const StatusResponse& status) {
    const std::vector<ServerId> unreleased_servers = list_unreleased_servers(status);
    const auto is_drained = [&](ServerId server) {
      // A manager whose map precedes the request may yet give the server a range.
      const ServerRecord* record = status.map.find_server(server);
      return (record == nullptr || record->is_drain_requested) && count_needed_ranges(status.map, server) == 0 &&
             !contains_value(unreleased_servers, server);
    };
    if (status.store_status.is_ok() && !status.map.ranges.empty() && std::ranges::all_of(request.servers, is_drained))
      return true;
    check_status(status);
    // Other servers may have failed meanwhile.
    call_manager<ServerActionResponse>(cluster, request, timeouts.manager_call);
    return false;
  });
}

}  // namespace chainps
