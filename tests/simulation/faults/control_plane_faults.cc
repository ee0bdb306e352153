#include "base/containers.h"
#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "faults/fault.h"
#include "membership/store/stored_record.h"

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
  if (context.random.draw_boolean()) store.restart_members();
  context.schedule_undo([&store] { store.is_available = true; });
}

void time_out_store_calls(FaultContext& context) {
  context.cluster.get_store().ambiguous_percent = context.random.draw_choice({20, 50});
}

void restart_all_managers(Cluster& cluster) {
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    cluster.get_manager(index).crash(CrashKind::kPowerLoss);
    cluster.restart_manager(index);
  }
}

/// Restores or wipes all records, once the servers have their copies.
void roll_back_store(FaultContext& context) {
  Simulation& simulation = context.simulation;
  VirtualStore& store = context.cluster.get_store();
  simulation.end_faults();
  simulation.scheduler.run_for(2 * kHeartbeatInterval);
  if (!context.cluster.is_map_distributed()) return;
  const VirtualStore::Records& snapshot = context.random.draw_element(context.store_snapshots);
  restore_store(simulation, snapshot, context.draw_recovery_cause());
  store.is_available = false;
  simulation.scheduler.run_for(4 * kHeartbeatInterval);
  if (is_durable(context.cluster) && context.random.draw_boolean()) {
    cut_power(context.cluster, context.random);
    restore_power(context.cluster);
  } else if (context.random.draw_boolean()) {
    restart_all_managers(context.cluster);
  }
  store.is_available = true;
}

/// Restores or wipes the map. Strikes whatever else has failed, and whoever has missed the latest map.
void restore_old_map(FaultContext& context) {
  VirtualStore::Records backup = context.random.draw_element(context.store_snapshots);
  context.restore_map(backup[kMapKey]);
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
  std::vector<SimulatedServer*> stale_servers;
  std::vector<Task> undo_tasks;
  for (uint64_t count = context.random.draw_choice({2, 2, 4, 8}); count > 0; --count) {
    stale_servers.push_back(&context.draw_server());
    undo_tasks.push_back(context.silence_server(*stale_servers.back()));
  }
  if (context.random.draw_boolean(30)) cluster.add_server();  // The old map does not list it.
  simulation.scheduler.run_for(context.draw_fault_duration());
  for (SimulatedServer* server : cluster.list_live_servers()) {
    if (!contains_value(stale_servers, server)) context.schedule_undo(context.silence_server(*server));
  }
  context.restore_map(map_record);
  restart_all_managers(cluster);
  for (const Task& undo : undo_tasks) undo();
}

/// Overwrites or deletes the record in a running store, which the guarantees do not cover. The managers' memory reveals
/// it.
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
  context.simulation.wait_until("the map is written back", [&] { return store.records[kMapKey] != snapshot[kMapKey]; });
}

/// Managers receive copies of earlier requests, as from a connection that was stalled while its caller tried another.
void repeat_manager_requests(FaultContext& context) {
  Random& random = context.random;
  std::map<FrameType, std::vector<Buffer>> requests_by_type;
  for (const Buffer& request : context.simulation.get_manager_requests()) {
    const auto table_request = decode_message<TableRequest>(request);
    if (!table_request || table_request->action != TableAction::kGet)
      requests_by_type[get_frame_type(request)].push_back(request);
  }
  for (const auto& [type, requests] : requests_by_type) {
    for (uint64_t count = random.draw_integer(0, type == FrameType::kTableRequest ? 8 : 2); count > 0; --count) {
      record_probe("late_manager_request");
      const Task send_copy = [&context, address = random.draw_element(context.cluster.get_manager_addresses()),
                              request = random.draw_element(requests)] {
        context.simulation.raw_client.send_to_manager(address, request);
      };
      random.draw_boolean() ? send_copy() : context.schedule_undo(send_copy);
    }
  }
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
          {"repeat_manager_requests", 6, repeat_manager_requests},
          {"request_status", 4, request_status}};
}

}  // namespace chainps::simulation
