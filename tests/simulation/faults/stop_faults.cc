#include "cluster/operator_actions.h"
#include "cluster/server_stops.h"
#include "faults/fault.h"

// Orderly stops. Unlike crashes, any number of them must be survived.
namespace chainps::simulation {
namespace {

void stop_and_restart_server(FaultContext& context, SimulatedServer& server) {
  const auto restart = [&context, &server] {
    if (server.get_host().process == nullptr) context.cluster.restart_server(server);
  };
  begin_server_stop(context.simulation, server, [&context, restart] {
    if (context.cluster.list_live_servers().empty()) return restart();  // Other faults need a live server.
    context.schedule_undo(restart);
  });
}

void stop_server(FaultContext& context) { stop_and_restart_server(context, context.draw_server()); }

void begin_early_or_background_save(SimulatedServer& server) {
  to_underlying(server.info.id) % 4 < 2 ? begin_early_save(server) : begin_background_save(server);
}

/// Other faults strike while the server serves, drains and writes its save.
void stop_server_after_early_save(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  if (context.random.draw_boolean(30))
    request_server_action(context.simulation, ServerAction::kDrainForRestart, server);
  begin_early_or_background_save(server);
  context.schedule_undo([&context, &server] { stop_and_restart_server(context, server); });
}

/// The signals arrive together, or so far apart that the first files are outdated.
void stop_all_servers(FaultContext& context) {
  Random& random = context.random;
  const bool stops_managers = random.draw_boolean(30);
  if (stops_managers) context.cluster.get_store().restart_members();
  for (uint32_t index = 0; stops_managers && index < Cluster::kManagerCount; ++index) {
    context.cluster.get_manager(index).crash();
    context.schedule_undo([&context, index] { context.cluster.restart_manager(index); });
  }
  if (random.draw_boolean(30)) {
    for (SimulatedServer* server : context.cluster.list_live_servers()) begin_early_or_background_save(*server);
  }
  const Duration max_delay = random.draw_choice<Duration>({1ms, 20ms, 300ms});
  for (SimulatedServer* server : context.cluster.list_live_servers()) {
    stop_and_restart_server(context, *server);
    context.simulation.workload.start_burst();
    context.simulation.scheduler.run_for(random.draw_duration(10us, max_delay));
  }
}

/// Stops a former member and a joiner, and then silences the members, so that the rebuild needs the files of both.
void force_rebuild_from_stop_files(FaultContext& context) {
  Scheduler& scheduler = context.simulation.scheduler;
  if (context.get_focus_range().members.empty()) return;
  const ServerId former_member = context.random.draw_element(context.get_focus_range().members);
  stop_and_restart_server(context, context.cluster.get_server(former_member));
  scheduler.run_until([&] { return !context.get_focus_range().has_member(former_member); }, 1s);
  context.simulation.workload.start_burst();
  scheduler.run_for(context.random.draw_duration(500us, 20ms));
  const RangeConfig range = context.get_focus_range();
  for (const ServerId joiner : range.joiners) stop_and_restart_server(context, context.cluster.get_server(joiner));
  std::vector<Task> undo_tasks;
  undo_tasks.reserve(range.members.size());
  for (const ServerId id : range.members) undo_tasks.push_back(context.silence_server(context.cluster.get_server(id)));
  scheduler.run_until([&] { return context.get_focus_range().members.empty(); }, 5s);
  for (Task& undo : undo_tasks) context.schedule_undo(std::move(undo));
}

}  // namespace

std::vector<Fault> list_stop_faults() {
  return {{"stop_server", 6, stop_server},
          {"stop_server_after_early_save", 3, stop_server_after_early_save},
          {"stop_all_servers", 4, stop_all_servers},
          {"force_rebuild_from_stop_files", 3, force_rebuild_from_stop_files}};
}

}  // namespace chainps::simulation
