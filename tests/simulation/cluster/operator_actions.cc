#include "cluster/operator_actions.h"

#include "base/test_hooks.h"
#include "membership/map_record.h"
#include "membership/map_recovery.h"
#include "ring/balance.h"

namespace chainps::simulation {
namespace {

void send_to_managers(Simulation& simulation, const Buffer& frame) {
  for (const std::string& address : simulation.cluster.get_manager_addresses()) {
    simulation.raw_client.send_to_manager(address, frame);
  }
}

bool has_left_files(const SimulatedServer& server) { return server.info.disk_id != DiskId{} || server.has_stopped; }

/// Whether `server` is dead, and no process has or will have its files.
bool is_gone(Cluster& cluster, const SimulatedServer& server) {
  for (const SimulatedServer* other : cluster.list_live_servers()) {
    if (&other->get_host() == &server.get_host()) return !other->info.has_data_of(server.info);
  }
  for (const SimulatedServer* other : cluster.list_stopped_servers()) {
    if (&other->get_host() == &server.get_host() && !other->info.has_data_of(server.info)) return true;
  }
  return !has_left_files(server);
}

void remove_dead_witnesses(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  VirtualStore::Records records = cluster.get_store().records;
  MapRecord stored;
  throw_if_error(decode_map_record({}, records[kMapKey], stored));
  if (!stored.fence) return;
  ServerActionRequest request{.action = ServerAction::kRemove, .accepts_data_loss = true};
  for (const ServerRecord& record : stored.map.servers) {
    const SimulatedServer& server = cluster.get_server(record.info.id);
    if (!is_gone(cluster, server)) continue;
    // The checkers accept no loss, so this operator finds a backup of a map that has died with a server.
    const auto has_newer_map = [&](const ServerNode& node) { return node.get_map().version > stored.map.version; };
    // No witness has the maps that followed an earlier removal of all of them, so a second removal would fork those.
    const bool has_lost_recovery = cluster.get_map().version >= stored.map.version + kRecoveryVersionGap;
    if (has_lost_recovery || std::ranges::any_of(server.nodes, has_newer_map) ||
        (has_left_files(server) && cluster.get_map().version > stored.map.version)) {
      records[kMapKey] = encode_record(cluster.get_map());
      return restore_store(simulation, records);
    }
    request.servers.push_back(record.info.id);
  }
  if (!request.servers.empty()) send_to_managers(simulation, encode_message(request));
}

}  // namespace

void request_server_action(Simulation& simulation, ServerAction action, const SimulatedServer& server) {
  write_trace("request action {} for {}", to_underlying(action), server.info.name);
  send_to_managers(simulation, encode_message(ServerActionRequest{.action = action, .servers = {server.info.id}}));
}

void restore_store(Simulation& simulation, const VirtualStore::Records& backup) {
  write_trace("restore the store from a backup");
  VirtualStore& store = simulation.cluster.get_store();
  store.restore_snapshot(backup);
  if (!is_bug_seeded("restored_store_is_trusted")) {
    store.records[kMapKey] = mark_map_record_as_restored(store.records[kMapKey]);
  }
}

void start_removing_dead_witnesses(Simulation& simulation) {
  simulation.scheduler.schedule_task(1s, [&simulation] {
    remove_dead_witnesses(simulation);
    start_removing_dead_witnesses(simulation);
  });
}

void publish_successor_map(Simulation& simulation, ClusterMap map) {
  ++map.version;
  map.lineage.push_back(simulation.scheduler.get_random().draw_bits());
  simulation.cluster.get_store().records[kMapKey] = encode_record(map);
  simulation.cluster.record_map(map);
  send_to_managers(simulation, encode_message(MapUpdate{map}));
}

bool try_split_range(Simulation& simulation, RingPosition position) {
  ClusterMap map = simulation.cluster.get_map();
  VirtualStore& store = simulation.cluster.get_store();
  const size_t range_index = map.find_range_index(position);
  const RangeConfig& range = map.ranges[range_index];
  if (!store.is_available || store.records[kMapKey] != encode_record(map)) return false;
  if (!map.is_stable(range) || position == range.arc.last) return false;
  split_range(map, range_index, position);
  publish_successor_map(simulation, std::move(map));
  return true;
}

}  // namespace chainps::simulation
