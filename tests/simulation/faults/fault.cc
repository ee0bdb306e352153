#include "faults/fault.h"

#include "cluster/operator_actions.h"
#include "cluster/power.h"

namespace chainps::simulation {
namespace {

template <class Process>
Process* draw_focused_process(Random& random, const std::vector<Process*>& processes, const Host* focus_host) {
  for (Process* process : processes) {
    if (&process->get_host() == focus_host && random.draw_boolean(80)) return process;
  }
  return processes.empty() ? nullptr : random.draw_element(processes);
}

/// Returns the processes whose address a second machine uses. Once one has crashed, its disk seems to have been erased.
std::vector<ServerId> list_servers_with_shared_address(Cluster& cluster) {
  std::vector<ServerId> servers;
  for (const ServerRecord& record : cluster.get_map().servers) {
    const SimulatedServer& server = cluster.get_server(record.info.id);
    const auto shares_address = [&](const SimulatedServer* other) {
      return other->info.address == server.info.address && &other->get_host() != &server.get_host();
    };
    if (std::ranges::any_of(cluster.list_live_servers(), shares_address) ||
        std::ranges::any_of(cluster.list_stopped_servers(), shares_address)) {
      servers.push_back(server.info.id);
    }
  }
  return servers;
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

void FaultContext::restore_map(const std::string& map_record) {
  VirtualStore::Records records = cluster.get_store().records;
  records[kMapKey] = map_record;
  restore_store(simulation, records, draw_recovery_cause());
  if (random.draw_boolean()) return;
  // A worker would report the version of a lost map.
  NetworkRule rule;
  for (const Worker* worker : simulation.workload.list_live_workers()) rule.sources.push_back(&worker->get_host());
  if (!rule.sources.empty()) add_temporary_rule(rule);
}

bool FaultContext::try_lose_disk(const VirtualDisk& disk) {
  if (!is_durable(cluster)) return true;
  std::vector<ServerId> lost_servers = list_servers_with_shared_address(cluster);
  std::erase_if(lost_servers, [&](ServerId server) { return contains_value(disk.users, server); });
  lost_servers.insert(lost_servers.end(), lost_disk_users_.begin(), lost_disk_users_.end());
  // The managers may continue from the map of a store that was rolled back.
  MapRecord stored;
  throw_if_error(decode_map_record({}, VirtualStore::Records(cluster.get_store().records)[kMapKey], stored));
  std::vector<RangeConfig> ranges = cluster.get_map().ranges;
  ranges.insert(ranges.end(), stored.map.ranges.begin(), stored.map.ranges.end());
  for (const RangeConfig& range : ranges) {
    const std::vector<ServerId> referenced_servers = range.list_referenced_servers();
    const auto is_needed = [&](ServerId server) { return contains_value(referenced_servers, server); };
    if (std::ranges::any_of(disk.users, is_needed) && std::ranges::any_of(lost_servers, is_needed)) return false;
  }
  lost_disk_users_.insert(lost_disk_users_.end(), disk.users.begin(), disk.users.end());
  return true;
}

bool FaultContext::try_crash_server(SimulatedServer& server) {
  const bool is_tolerable = std::ranges::all_of(
      cluster.get_map().ranges, [&](const RangeConfig& range) { return cluster.must_survive(range, &server); });
  if (!(is_tolerable || allows_data_loss_) || !server.is_alive() || cluster.list_live_servers().size() == 1)
    return false;
  if (random.draw_boolean(power_loss_percent_)) {
    cut_power(server, random);
  } else {
    server.crash(CrashKind::kProcessExit);
  }
  return true;
}

}  // namespace chainps::simulation
