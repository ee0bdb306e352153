#include "checkers/checkers.h"
#include "cluster/cluster.h"
#include "runtime/trace.h"

namespace chainps::simulation {

void check_memory_reservations(Cluster& cluster) {
  for (const SimulatedServer* server : cluster.list_live_servers()) {
    const auto has_staged_fragments = [server](const RangeConfig& range) {
      return range.has_member(server->info.id) &&
             server->find_role(range)->get_log()->get_state().sessions.get_staged_bytes() > 0;
    };
    const size_t reserved_bytes = server->memory.get_reserved_bytes();
    if (reserved_bytes == 0 || std::ranges::any_of(cluster.get_map().ranges, has_staged_fragments)) continue;
    throw Violation("memory: {} has no pending push, but reserves {} bytes", server->info.name, reserved_bytes);
  }
}

}  // namespace chainps::simulation
