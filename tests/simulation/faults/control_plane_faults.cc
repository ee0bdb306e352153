#include "base/containers.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "faults/fault.h"
#include "membership/stored_record.h"

namespace chainps::simulation {
namespace {

void crash_managers(FaultContext& context) {
  const uint64_t manager_mask = context.random.draw_integer(1, (1 << Cluster::kManagerCount) - 1);
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    if ((manager_mask >> index) % 2 == 0) continue;
    context.cluster.get_manager(index).crash(
        context.random.draw_choice({CrashKind::kProcessExit, CrashKind::kPowerLoss}));
    context.schedule_undo([&context, index] { context.cluster.restart_manager(index); });
  }
}

void stop_store(FaultContext& context) {
  VirtualStore& store = context.cluster.get_store();
  store.is_available = false;
  context.schedule_undo([&store] { store.is_available = true; });
}

void time_out_store_calls(FaultContext& context) {
  context.cluster.get_store().ambiguous_percent = context.random.draw_choice({20, 50});
}

void wait_for_new_map_record(FaultContext& context, const std::string& old_record) {
  const auto has_changed = [&] { return context.cluster.get_store().records[kMapKey] != old_record; };
  context.simulation.wait_until("the map is written back", has_changed);
}

void restart_all_managers(Cluster& cluster) {
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    cluster.get_manager(index).crash(CrashKind::kPowerLoss);
    cluster.restart_manager(index);
  }
}

/// Restores the map alone. A table or an owner number survives the loss of its record only once a server has it.
void restore_map(FaultContext& context, const std::string& map_record) {
  VirtualStore::Records records = context.cluster.get_store().records;
  records[kMapKey] = map_record;
  restore_store(context.simulation, records);
  start_removing_dead_witnesses(context.simulation);
}

/// Restores or wipes all records, once the servers have their copies.
void roll_back_store(FaultContext& context) {
  Simulation& simulation = context.simulation;
  VirtualStore& store = context.cluster.get_store();
  simulation.end_faults();
  simulation.scheduler.run_for(2 * kHeartbeatInterval);
  if (!context.cluster.is_map_distributed()) return;
  const VirtualStore::Records& snapshot = context.random.draw_element(context.store_snapshots);
  const std::string latest_record = encode_record(context.cluster.get_map());
  const bool is_unmarked = store.records[kMapKey] == latest_record &&
                           std::ranges::none_of(context.cluster.list_live_servers(), &SimulatedServer::is_stopping) &&
                           context.random.draw_boolean();
  if (is_unmarked) {
    write_trace("roll back the store without a mark, so that only the servers reveal it");
    store.restore_snapshot(snapshot);
  } else {
    restore_store(simulation, snapshot);
  }
  const std::string old_record = store.records[kMapKey];
  start_removing_dead_witnesses(simulation);
  store.is_available = false;
  simulation.scheduler.run_for(4 * kHeartbeatInterval);
  if (is_durable(context.cluster) && context.random.draw_boolean()) {
    cut_power(context.cluster, context.random);
    restore_power(context.cluster);
  } else if (context.random.draw_boolean()) {
    restart_all_managers(context.cluster);
  }
  store.is_available = true;
  // The next fault may silence every server, so it waits until one has revealed the rollback.
  if (is_unmarked && old_record != latest_record) wait_for_new_map_record(context, old_record);
}

/// Strikes whatever else has failed, and whoever has missed the latest map.
void restore_old_map(FaultContext& context) {
  VirtualStore::Records backup = context.random.draw_element(context.store_snapshots);
  if (backup[kMapKey].empty()) return;
  restore_map(context, backup[kMapKey]);
  if (context.random.draw_boolean()) {
    restart_all_managers(context.cluster);
  } else if (is_durable(context.cluster) && context.random.draw_boolean()) {
    cut_power(context.cluster, context.random);
    restore_power(context.cluster);
  }
}

/// Leaves the managers with an old map, and only with servers that have missed the newer ones.
void roll_back_to_stale_servers(FaultContext& context) {
  Simulation& simulation = context.simulation;
  Cluster& cluster = context.cluster;
  const std::string map_record = cluster.get_store().records[kMapKey];
  const std::vector<SimulatedServer*> stale_servers = {&context.draw_server(), &context.draw_server()};
  const std::array undo_tasks = {context.silence_server(*stale_servers[0]), context.silence_server(*stale_servers[1])};
  simulation.scheduler.run_for(context.draw_fault_duration());
  for (SimulatedServer* server : cluster.list_live_servers()) {
    if (!contains_value(stale_servers, server)) context.schedule_undo(context.silence_server(*server));
  }
  restore_map(context, map_record);
  restart_all_managers(cluster);
  for (const Task& undo : undo_tasks) undo();
}

/// Leaves no mark, like old images of all of etcd's disks. Only the managers' memory reveals it.
void roll_back_map(FaultContext& context) {
  Cluster& cluster = context.cluster;
  VirtualStore& store = cluster.get_store();
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    const SimulatedManager& manager = cluster.get_manager(index);
    if (!manager.is_alive() || encode_record(manager.node.get_map()) != store.records[kMapKey]) return;
  }
  VirtualStore::Records snapshot = context.random.draw_element(context.store_snapshots);
  VirtualStore::Records records = store.records;
  records[kMapKey] = snapshot[kMapKey];
  if (records == store.records) return;
  write_trace("roll back the map");
  store.restore_snapshot(records);
  // The next fault may crash the managers, so it waits until one has written the map back.
  wait_for_new_map_record(context, snapshot[kMapKey]);
  start_removing_dead_witnesses(context.simulation);
}

/// A manager must be able to describe any state without crashing.
void request_status(FaultContext& context) {
  for (const std::string& address : context.cluster.get_manager_addresses())
    context.simulation.raw_client.send_to_manager(address, encode_message(StatusRequest{}));
}

}  // namespace

std::vector<Fault> list_control_plane_faults() {
  return {{"crash_managers", 5, crash_managers},
          {"stop_store", 2, stop_store},
          {"time_out_store_calls", 3, time_out_store_calls},
          {"roll_back_store", 3, roll_back_store},
          {"restore_old_map", 3, restore_old_map},
          {"roll_back_to_stale_servers", 3, roll_back_to_stale_servers},
          {"roll_back_map", 3, roll_back_map},
          {"request_status", 4, request_status}};
}

}  // namespace chainps::simulation
