#include "cluster/operator_actions.h"
#include "faults/fault.h"

// Planned changes. Each returns as the change begins, so that the next faults occur during it.
namespace chainps::simulation {
namespace {

void wait_for_new_map(FaultContext& context, const Condition& condition) {
  context.simulation.scheduler.run_until(condition, 6 * context.cluster.get_options().failure_timeout);
  context.simulation.workload.start_burst();
}

void grow_cluster(FaultContext& context) {
  const size_t ring_size = context.cluster.get_map().ring.size();
  context.cluster.add_server();
  wait_for_new_map(context, [&] { return context.cluster.get_map().ring.size() > ring_size; });
}

void drain_server(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  const ServerAction action = context.random.draw_choice({ServerAction::kDrain, ServerAction::kDrainForRestart});
  request_server_action(context.simulation, action, server);
  context.schedule_undo([&] {
    const bool is_drained = context.cluster.get_map().count_held_ranges(server.info.id) == 0;
    if (is_drained && context.try_crash_server(server)) context.cluster.restart_server(server);
  });
}

void remove_server(FaultContext& context) {
  const std::vector<SimulatedServer*> servers = context.cluster.list_stopped_servers();
  if (servers.empty()) return;
  const SimulatedServer& server = *context.random.draw_element(servers);
  if (context.try_lose_disk(server.data_disk)) request_server_action(context.simulation, ServerAction::kRemove, server);
}

void split_random_range(FaultContext& context) {
  if (!try_split_range(context.simulation, context.random.draw_bits())) return;
  // Each server adopts the map with its next heartbeat.
  context.simulation.scheduler.run_for(context.random.draw_duration(1ms, kHeartbeatInterval));
  context.simulation.workload.start_burst();
}

void merge_ranges(FaultContext& context) {
  Simulation& simulation = context.simulation;
  const Arc arc = context.get_focus_range().arc;
  if (context.get_focus_range().boundary == RangeBoundary::kPermanent || context.random.draw_choice({false, true})) {
    try_split_range(simulation, arc.first + context.random.draw_bits() % std::max<uint64_t>(arc.last - arc.first, 1));
    simulation.workload.start_burst();
    simulation.scheduler.run_for(context.random.draw_duration(1ms, 4 * kHeartbeatInterval));
  }
  if (!try_plan_merges(simulation)) return;
  simulation.workload.start_burst();
  const bool awaits_merge = context.random.draw_choice({false, true, true});
  wait_for_new_map(context, [&] {
    return awaits_merge ? !context.get_focus_range().merged_parts.empty() : context.get_focus_range().is_sealed;
  });
  if (context.get_focus_range().is_sealed && context.random.draw_boolean()) try_cancel_merges(simulation);
}

}  // namespace

std::vector<Fault> list_resize_faults() {
  return {{"grow_cluster", 2, grow_cluster},
          {"drain_server", 4, drain_server},
          {"remove_server", 2, remove_server},
          {"split_range", 4, split_random_range},
          {"merge_ranges", 4, merge_ranges}};
}

}  // namespace chainps::simulation
