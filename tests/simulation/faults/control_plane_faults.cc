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
  if (is_durable(context.cluster)) return;  // These seeds also erase the memory of all servers.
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
  store.is_available = true;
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
          {"request_status", 4, request_status}};
}

}  // namespace chainps::simulation
