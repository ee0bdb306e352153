#include "cluster/operator_actions.h"

#include "membership/stored_record.h"
#include "ring/balance.h"

namespace chainps::simulation {
namespace {

void send_to_managers(Simulation& simulation, const Buffer& frame) {
  for (const std::string& address : simulation.cluster.get_manager_addresses()) {
    simulation.raw_client.send_to_manager(address, frame);
  }
}

}  // namespace

void request_server_action(Simulation& simulation, ServerAction action, const SimulatedServer& server) {
  write_trace("request action {} for {}", to_underlying(action), server.info.name);
  send_to_managers(simulation, encode_message(ServerActionRequest{.action = action, .servers = {server.info.id}}));
}

bool try_split_range(Simulation& simulation, RingPosition position) {
  ClusterMap map = simulation.cluster.get_map();
  VirtualStore& store = simulation.cluster.get_store();
  const size_t range_index = map.find_range_index(position);
  const RangeConfig& range = map.ranges[range_index];
  if (!store.is_available || store.records[kMapKey] != encode_record(map)) return false;
  if (!map.is_stable(range) || position == range.arc.last) return false;
  split_range(map, range_index, position);
  ++map.version;
  map.lineage.push_back(simulation.scheduler.get_random().draw_bits());
  store.records[kMapKey] = encode_record(map);
  simulation.cluster.record_map(map);
  send_to_managers(simulation, encode_message(MapUpdate{map}));
  return true;
}

}  // namespace chainps::simulation
