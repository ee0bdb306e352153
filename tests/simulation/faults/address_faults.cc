#include "faults/fault.h"

// Faults that make a live server look crashed: proxies that close and refuse, and addresses that move.
namespace chainps::simulation {
namespace {

/// Stops a proxy that carries all connections of `hosts`, and returns the task that restarts it.
Task stop_sidecar(FaultContext& context, Hosts hosts) {
  context.cluster.permit_false_verdicts();
  VirtualNetwork& network = context.simulation.network;
  const RuleId rule =
      network.add_rule({.sources = std::move(hosts), .is_bidirectional = true, .effect = RuleEffect::kStopProxy});
  return [&network, rule] { network.remove_rule(rule); };
}

void restart_sidecar(FaultContext& context) {
  context.schedule_undo(stop_sidecar(context, {&context.draw_process().get_host()}));
}

/// The proxy carries only the connections that a process accepts, or only those that it opens.
void restart_one_way_proxy(FaultContext& context) {
  context.cluster.permit_false_verdicts();
  NetworkRule rule{.effect = RuleEffect::kStopProxy};
  Hosts& hosts = context.random.draw_boolean() ? rule.sources : rule.destinations;
  hosts.push_back(&context.draw_process().get_host());
  context.add_temporary_rule(rule);
}

/// Makes all participants of a range look crashed, often until it is reported lost. They return one by one.
void force_false_loss(FaultContext& context) {
  std::vector<Task> restarts;
  for (const ServerId server : context.get_focus_range().list_participants()) {
    restarts.push_back(stop_sidecar(context, {&context.cluster.get_server(server).get_host()}));
  }
  context.simulation.scheduler.run_until([&] { return context.get_focus_range().is_lost; },
                                         2 * context.draw_fault_duration());
  for (const Task& restart : restarts) context.schedule_undo(restart);
}

/// After a false verdict on one member, the others crash during the copy, so that only its former member can save the
/// range.
void crash_after_false_verdict(FaultContext& context) {
  if (context.get_focus_range().members.empty()) return;
  const ServerId former_member = context.random.draw_element(context.get_focus_range().members);
  const Task restart = stop_sidecar(context, {&context.cluster.get_server(former_member).get_host()});
  Scheduler& scheduler = context.simulation.scheduler;
  scheduler.run_until([&] { return !context.get_focus_range().has_member(former_member); },
                      context.draw_fault_duration());
  context.simulation.workload.start_burst();
  scheduler.run_for(context.random.draw_duration(500us, 20ms));
  for (const ServerId member : context.get_focus_range().members)
    context.try_crash_server(context.cluster.get_server(member));
  context.schedule_undo(restart);
}

/// Another machine starts under the host name of a server that may be silent. Usually the name then leads to it.
void reuse_address(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  if (!context.try_lose_disk(server.data_disk)) return;  // It seems to have returned with an empty disk.
  context.cluster.permit_false_verdicts();
  if (context.random.draw_boolean(70)) context.schedule_undo(context.silence_server(server));
  Host& host = context.cluster.clone_server(server).get_host();
  if (context.random.draw_boolean(80)) context.simulation.network.assign_address(server.info.address, {&host});
  if (context.random.draw_boolean()) context.schedule_undo([&] { context.cluster.restore_addresses(); });
}

}  // namespace

std::vector<Fault> list_address_faults() {
  return {{"restart_sidecar", 6, restart_sidecar},
          {"restart_one_way_proxy", 4, restart_one_way_proxy},
          {"force_false_loss", 2, force_false_loss},
          {"crash_after_false_verdict", 4, crash_after_false_verdict},
          {"reuse_address", 4, reuse_address}};
}

}  // namespace chainps::simulation
