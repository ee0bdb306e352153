#include "server/former_replicas.h"

#include "ring/placement.h"

namespace chainps {

void FormerReplicas::add_thread(const ServerNode& node, ServerId server) {
  const ClusterMap& map = node.get_map();
  if (map.durability != Durability::kDisk || !map.is_available(server)) return;
  const auto is_other_available = [&](ServerId member) { return member != server && map.is_available(member); };
  for (const RangeConfig& range : map.ranges) {
    const Replica* replica = node.get_replicas().find_replica(range.id);
    if (replica == nullptr) continue;
    is_needed = is_needed || std::ranges::count_if(range.members, is_other_available) < 2;
    const RangeLog* log = replica->get_log();
    if (log != nullptr && range.find_former_member(server) != nullptr && range.joiners.empty() &&
        is_awaited_member(map, range, server))
      awaited_bytes += log->get_state().tables.get_state_bytes();
  }
}

}  // namespace chainps
