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

/// The servers are the store's only backup, so a rollback is tolerated only while the managers can hear them.
void roll_back_store(FaultContext& context) {
  Simulation& simulation = context.simulation;
  VirtualStore& store = context.cluster.get_store();
  simulation.end_faults();
  simulation.scheduler.run_for(2 * kHeartbeatInterval);
  if (store.records[kMapKey] != encode_record(context.cluster.get_map()) || !context.cluster.is_map_distributed())
    return;
  write_trace("roll back the store");
  store.restore_snapshot(context.random.draw_element(context.store_snapshots));
  store.is_available = false;
  simulation.scheduler.run_for(4 * kHeartbeatInterval);
  if (is_durable(context.cluster) && context.random.draw_boolean()) {
    cut_power(context.cluster, context.random);
    restore_power(context.cluster);
  }
  store.is_available = true;
}

/// Ends no fault first, so the servers that know the latest map may be unreachable. Only the managers must know it.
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
  const auto is_restored = [&] { return store.records[kMapKey] != snapshot[kMapKey]; };
  context.simulation.wait_until("the map is written back", is_restored);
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
          {"roll_back_map", 3, roll_back_map},
          {"request_status", 4, request_status}};
}

}  // namespace chainps::simulation
