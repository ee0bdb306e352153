#include "faults/fault.h"
#include "faults/frame_filters.h"
#include "faults/slowdown.h"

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
  SimulatedServer& server = context.draw_server();
  context.simulation.exhaust_memory(server, context.random.draw_choice<size_t>({0, kKiB}));
  context.schedule_undo([&server] { server.memory.set_limit_bytes(SIZE_MAX); });
}

/// Brings the whole cluster close to its limit, as a growing model does.
void exhaust_all_memory(FaultContext& context) {
  const auto free_bytes = context.random.draw_choice<size_t>({256, 2 * kKiB, 32 * kKiB});
  for (SimulatedServer* server : context.cluster.list_live_servers()) {
    context.simulation.exhaust_memory(*server, free_bytes);
  }
}

/// Silences a member of the focus range until requests have passed it by. Returns the task that ends the silence.
Task evict_member(FaultContext& context) {
  Scheduler& scheduler = context.simulation.scheduler;
  const ServerId former_member = context.random.draw_element(context.get_focus_range().members);
  Task restore_former_member = context.silence_server(context.cluster.get_server(former_member));
  const Duration timeout = 3 * context.cluster.get_options().failure_timeout;
  scheduler.run_until([&] { return !context.get_focus_range().has_member(former_member); }, timeout);
  context.simulation.workload.start_burst();
  scheduler.run_for(context.random.draw_duration(500us, 20ms));
  return restore_former_member;
}

/// Turns a member into a former member, then removes the other members during the copy. Independent faults rarely do
/// that.
void force_rebuild(FaultContext& context) {
  Scheduler& scheduler = context.simulation.scheduler;
  if (context.get_focus_range().members.empty()) return;
  const Task restore_former_member = evict_member(context);
  const Duration timeout = 3 * context.cluster.get_options().failure_timeout;

  for (const ServerId id : context.get_focus_range().members) {
    SimulatedServer& member = context.cluster.get_server(id);
    if (context.random.draw_boolean() || !context.try_crash_server(member)) {
      context.schedule_undo(context.silence_server(member));
    }
  }
  restore_former_member();
  if (context.random.draw_boolean(80))
    scheduler.run_until([&] { return context.get_focus_range().members.empty(); }, timeout);
}

/// Crashes the members that sync a range's entries in the absence of a third server, often before their snapshots.
void crash_synced_members(FaultContext& context) {
  if (context.get_focus_range().members.empty()) return;
  context.schedule_undo(evict_member(context));
  if (!context.get_focus_range().is_synced()) return;
  for (const ServerId id : context.get_focus_range().members) {
    SimulatedServer& member = context.cluster.get_server(id);
    if (context.try_crash_server(member)) context.schedule_undo([&] { context.cluster.restart_server(member); });
  }
}

/// Lets a member return soon after its eviction, so that the next fault may strike during its catch-up.
void force_catch_up(FaultContext& context) {
  Simulation& simulation = context.simulation;
  if (context.get_focus_range().members.empty()) return;
  const Task restore_former_member = evict_member(context);
  restore_former_member();
  const Duration timeout = 3 * context.cluster.get_options().failure_timeout;
  if (simulation.wait_for_frame(match_frames(FrameType::kStreamReplay), timeout)) simulation.workload.start_burst();
}

/// Slows a server for long enough that a spare replaces it. The next fault may strike just before or after that.
void force_slow_server_eviction(FaultContext& context) {
  if (find_element(context.cluster.get_map().servers, ServerState::kSpare, &ServerRecord::state) == nullptr)
    context.cluster.add_server(/*is_spare=*/true);
  SimulatedServer& server = context.draw_server();
  const Slowdown slowdown = context.random.draw_choice({Slowdown::kDelay, Slowdown::kLoss, Slowdown::kCpu});
  const Task undo = slow_down_server(context.simulation, server, slowdown);
  context.simulation.scheduler.run_until([&] { return !context.cluster.get_map().is_available(server.info.id); },
                                         context.random.draw_duration(2s, 5s));
  if (context.random.draw_boolean(70)) context.schedule_undo(undo);
}

/// Slows the chain links and changes the epoch repeatedly, so that frames of one epoch arrive in a later one.
void overlap_epochs(FaultContext& context) {
  Hosts servers;
  for (const SimulatedServer* server : context.cluster.list_live_servers()) servers.push_back(&server->get_host());
  const Duration delay = context.random.draw_duration(10ms, 60ms);
  context.add_temporary_rule(
      {.sources = servers, .destinations = servers, .effect = RuleEffect::kDelay, .delay = delay});
  for (int count = 0; count < 3; ++count) {
    context.simulation.workload.start_burst();
    crash_server(context);
    context.simulation.scheduler.run_for(context.random.draw_duration(delay, 8 * delay));
  }
}

}  // namespace

std::vector<Fault> list_server_faults() {
  return {{"crash_server", 10, crash_server},
          {"restart_server", 6, restart_server},
          {"add_server", 2, add_server},
          {"exhaust_memory", 5, exhaust_memory},
          {"exhaust_all_memory", 2, exhaust_all_memory},
          {"force_rebuild", 8, force_rebuild},
          {"crash_synced_members", 8, crash_synced_members},
          {"force_catch_up", 8, force_catch_up},
          {"force_slow_server_eviction", 2, force_slow_server_eviction},
          {"overlap_epochs", 6, overlap_epochs}};
}

}  // namespace chainps::simulation
