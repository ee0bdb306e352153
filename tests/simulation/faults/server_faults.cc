#include "faults/fault.h"

namespace chainps::simulation {
namespace {

void crash_server(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  if (context.try_crash_server(server) && context.random.draw_boolean(70)) {
    context.schedule_undo([&] { context.cluster.restart_server(server); });
  }
}

void restart_server(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  if (context.try_crash_server(server)) context.cluster.restart_server(server);
}

void add_server(FaultContext& context) { context.cluster.add_server(context.random.draw_boolean()); }

void exhaust_memory(FaultContext& context) {
  HeapMemory& memory = context.draw_server().memory;
  memory.set_limit_bytes(memory.get_allocated_bytes() + context.random.draw_choice<size_t>({0, kKiB}));
  context.simulation.workload.get_history().had_full_server = true;
  context.schedule_undo([&memory] { memory.set_limit_bytes(SIZE_MAX); });
}

/// Pauses or isolates `server`, and returns the task that undoes that.
Task silence_server(FaultContext& context, SimulatedServer& server) {
  if (context.random.draw_boolean()) {
    server.pause();
    return [&server] { server.resume(); };
  }
  VirtualNetwork& network = context.simulation.network;
  const RuleId rule = network.add_rule({.sources = {&server.get_host()}, .is_bidirectional = true});
  return [&network, rule] { network.remove_rule(rule); };
}

/// Turns a member into a standby, then removes the other members during the copy. Independent faults rarely do that.
void force_rebuild(FaultContext& context) {
  Scheduler& scheduler = context.simulation.scheduler;
  if (context.get_focus_range().members.empty()) return;
  const ServerId standby = context.random.draw_element(context.get_focus_range().members);
  const Task restore_standby = silence_server(context, context.cluster.get_server(standby));
  const Duration timeout = 3 * context.cluster.get_options().failure_timeout;
  scheduler.run_until([&] { return !context.get_focus_range().has_member(standby); }, timeout);
  context.simulation.workload.start_burst();
  scheduler.run_for(context.random.draw_duration(500us, 20ms));

  for (const ServerId id : context.get_focus_range().members) {
    SimulatedServer& member = context.cluster.get_server(id);
    if (context.random.draw_boolean() || !context.try_crash_server(member)) {
      context.schedule_undo(silence_server(context, member));
    }
  }
  restore_standby();
  if (context.random.draw_boolean(80))
    scheduler.run_until([&] { return context.get_focus_range().members.empty(); }, timeout);
}

}  // namespace

std::vector<Fault> list_server_faults() {
  return {{"crash_server", 10, crash_server},
          {"restart_server", 6, restart_server},
          {"add_server", 2, add_server},
          {"exhaust_memory", 5, exhaust_memory},
          {"force_rebuild", 8, force_rebuild}};
}

}  // namespace chainps::simulation
