#include "faults/fault.h"

namespace chainps::simulation {
namespace {

template <class Process>
Process* draw_focused_process(Random& random, const std::vector<Process*>& processes, const Host* focus_host) {
  for (Process* process : processes) {
    if (&process->get_host() == focus_host && random.draw_boolean(80)) return process;
  }
  return processes.empty() ? nullptr : random.draw_element(processes);
}

}  // namespace

FaultContext::FaultContext(Simulation& simulation)
    : simulation(simulation),
      cluster(simulation.cluster),
      random(simulation.scheduler.get_random()),
      power_loss_percent_(random.draw_choice({0, 30, 100})),
      allows_data_loss_(random.draw_boolean(5)) {}

SimulatedServer& FaultContext::draw_server() {
  std::vector<SimulatedServer*> servers = cluster.list_live_servers();
  for (const ServerId id : get_focus_range().list_referenced_servers()) {
    if (SimulatedServer& server = cluster.get_server(id); server.is_alive()) servers.push_back(&server);
  }
  return *draw_focused_process(random, servers, focus_host_);
}

Worker* FaultContext::draw_worker() {
  return draw_focused_process(random, simulation.workload.list_live_workers(), focus_host_);
}

VirtualProcess& FaultContext::draw_process() {
  if (random.draw_boolean()) return draw_server();
  return *draw_focused_process(random, simulation.network.list_processes(), focus_host_);
}

Duration FaultContext::draw_fault_duration() {
  const Duration failure_timeout = cluster.get_options().failure_timeout;
  return random.draw_duration(random.draw_boolean(70) ? failure_timeout : 1ms, 8 * failure_timeout);
}

void FaultContext::schedule_undo(Task task) {
  simulation.scheduler.schedule_task(draw_fault_duration(), [this, task = std::move(task)] {
    if (is_active_) task();
  });
}

void FaultContext::add_temporary_rule(NetworkRule rule) {
  schedule_undo([this, id = simulation.network.add_rule(std::move(rule))] { simulation.network.remove_rule(id); });
}

Task FaultContext::silence_server(SimulatedServer& server) {
  if (random.draw_boolean()) {
    server.pause();
    return [&server] { server.resume(); };
  }
  const RuleEffect effect = random.draw_choice({RuleEffect::kHold, RuleEffect::kRefuse});
  const RuleId rule =
      simulation.network.add_rule({.sources = {&server.get_host()}, .is_bidirectional = true, .effect = effect});
  return [this, rule] { simulation.network.remove_rule(rule); };
}

bool FaultContext::try_crash_server(SimulatedServer& server) {
  const bool is_tolerable = std::ranges::all_of(
      cluster.get_map().ranges, [&](const RangeConfig& range) { return cluster.must_survive(range, &server); });
  if (!(is_tolerable || allows_data_loss_) || !server.is_alive() || cluster.list_live_servers().size() == 1)
    return false;
  server.crash(random.draw_boolean(power_loss_percent_) ? CrashKind::kPowerLoss : CrashKind::kProcessExit);
  return true;
}

}  // namespace chainps::simulation
