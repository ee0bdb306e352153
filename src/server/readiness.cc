#include "server/readiness.h"

#include "base/containers.h"
#include "base/error.h"
#include "ring/placement.h"

namespace chainps {

Status check_server_readiness(const ClusterMap& map, ServerId server) {
  if (!map.is_available(server)) return {StatusCode::kUnavailable, "the managers have not admitted the server"};
  if (map.find_server(server)->is_drain_requested) return {StatusCode::kUnavailable, "the server is draining"};
  for (const RangeConfig& range : map.ranges) {
    const bool is_ready = range.has_member(server)
                              ? map.is_stable(range)
                              : !range.has_joiner(server) && !contains_value(get_target_chain(map, range), server);
    if (!is_ready)
      return make_status(StatusCode::kUnavailable, "range {} is being repaired or moved", to_underlying(range.id));
  }
  return {};
}

}  // namespace chainps
