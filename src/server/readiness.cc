#include "server/readiness.h"

#include "base/containers.h"
#include "base/error.h"
#include "ring/placement.h"
#include "ring/restart.h"

namespace chainps {
namespace {

/// Whether `range` has yet to replace a replica of an earlier process of `server`. A range without an available member
/// does not count, because it may wait for servers that a scheduler starts only after `server` is ready.
bool is_replacing_predecessor(const ClusterMap& map, const RangeConfig& range, const ServerRecord& server) {
  const auto member_count =
      std::ranges::count_if(range.members, [&](ServerId member) { return map.is_available(member); });
  if (member_count == 0 || map.is_stable(range)) return false;
  // The map may no longer list the predecessor of a spare, or list it under another name.
  if (server.state == ServerState::kSpare && member_count < map.replica_count) return true;
  return std::ranges::any_of(range.list_referenced_servers(), [&](ServerId other) {
    const ServerRecord* record = map.find_server(other);
    return record != nullptr && classify_restart(server.info, record->info).may_be_restart();
  });
}

}  // namespace

Status check_server_readiness(const ClusterMap& map, ServerId server) {
  if (!map.is_available(server)) return {StatusCode::kUnavailable, "the managers have not admitted the server"};
  if (map.find_server(server)->is_drain_requested) return {StatusCode::kUnavailable, "the server is draining"};
  for (const RangeConfig& range : map.ranges) {
    const bool is_ready = range.has_member(server)
                              ? map.is_stable(range)
                              : !range.has_joiner(server) && !is_awaited_member(map, range, server);
    if (!is_ready || is_replacing_predecessor(map, range, *map.find_server(server)))
      return make_status(StatusCode::kUnavailable, "range {} is being repaired or moved", to_underlying(range.id));
  }
  return {};
}

}  // namespace chainps
