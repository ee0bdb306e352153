#include "bench/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "base/containers.h"
#include "bench/fault_targets.h"
#include "bench/waiting.h"
#include "launcher/etcd_supervision.h"

namespace chainps::bench {
namespace {

/// How long a fault waits for its target to appear.
constexpr double kTargetTimeoutSeconds = 3;
/// A random schedule that has waited this long for a repair fails the run.
constexpr double kRecoveryTimeoutSeconds = 60;

bool is_repaired(const StatusResponse& status, const StatusResponse& initial_status) {
  const auto count_live_servers = [](const StatusResponse& snapshot) {
    return std::ranges::count_if(snapshot.map.servers, &ServerRecord::is_available);
  };
  return status.is_healthy && status.store_status.is_ok() &&
         count_live_servers(status) >= count_live_servers(initial_status);
}

}  // namespace

FaultInjector::FaultInjector(const Workload& workload, std::span<const Fault> faults, TimePoint start_time,
                             LocalCluster* cluster, WorkerPool& workers, const ClusterMonitor& monitor)
    : workload_(workload),
      pending_faults_(faults),
      start_time_(start_time),
      cluster_(cluster),
      workers_(workers),
      monitor_(monitor),
      initial_status_(monitor.get_status()) {}

FaultInjector::~FaultInjector() {
  for (const Victim& victim : victims_) {
    if (victim.fault.action == FaultAction::kPause) send_signal(victim.process, SIGCONT);
  }
}

Duration FaultInjector::advance() {
  const double time_s = get_elapsed_s(start_time_);
  while (!pending_faults_.empty() && pending_faults_[0].at_s <= time_s && begin_next_faults(time_s)) continue;
  for (Victim& victim : victims_) {
    if (should_inject(victim, time_s)) inject_fault(victim);
  }
  victims_.remove_if([&](const Victim& victim) {
    const bool has_ended =
        victim.is_injected && !victim.fault.is_permanent() && time_s >= victim.fault.at_s + victim.fault.duration_s;
    if (has_ended) revert_fault(victim);
    return has_ended;
  });
  return std::ranges::all_of(victims_, &Victim::is_injected) ? 2000us : 100us;
}

void FaultInjector::finish() {
  advance();
  if (!pending_faults_.empty() && pending_faults_[0].waits_for_repair) {
    const double blocked_s = std::max(pending_faults_[0].at_s, records_.empty() ? 0 : records_.back().fault.at_s);
    if (blocked_s + kRecoveryTimeoutSeconds < workload_.duration_s) {
      errors_.push_back(fmt::format("random faults stopped at {:.0f} s: the cluster did not recover", blocked_s));
    }
  }
  for (const Fault& fault : std::exchange(pending_faults_, {})) record_missing_target(fault);
  victims_.remove_if([&](const Victim& victim) {
    if (victim.fault.is_permanent() && !victim.victim_index) return false;
    if (victim.fault.is_permanent()) {
      workers_.kill_process(*victim.victim_index);
    } else if (victim.is_injected) {
      revert_fault(victim);
    }
    return true;
  });
}

// Faults with the same time choose their victims from the same map. One that finds too few waits, and so do later ones.
bool FaultInjector::begin_next_faults(double time_s) {
  const auto status = monitor_.get_status();
  const double at_s = pending_faults_[0].at_s;
  if (pending_faults_[0].waits_for_repair && !(victims_.empty() && is_repaired(*status, *initial_status_)))
    return false;
  std::list<Victim> chosen;
  for (; !pending_faults_.empty() && pending_faults_[0].at_s == at_s; pending_faults_ = pending_faults_.subspan(1)) {
    Fault fault = pending_faults_[0];
    std::list<Victim> victims = list_candidates(fault, *status);
    victims.remove_if(
        [&](const Victim& victim) { return find_element(chosen, victim.name, &Victim::name) != nullptr; });
    const size_t victim_count =
        fault.target == FaultTarget::kDomain ? std::max<size_t>(victims.size(), 1) : fault.count;
    if (victims.size() < victim_count) {
      if (time_s < at_s + kTargetTimeoutSeconds) break;
      record_missing_target(fault);
      continue;
    }
    victims.resize(victim_count);
    fault.at_s = time_s;
    for (Victim& victim : victims) victim.fault = fault;
    record_fault(fault, victims);
    chosen.splice(chosen.end(), victims);
  }
  const bool has_begun = !chosen.empty();
  victims_.splice(victims_.end(), chosen);
  return has_begun;
}

std::list<FaultInjector::Victim> FaultInjector::list_candidates(const Fault& fault, const StatusResponse& status) {
  std::set<std::string> failed_names;
  for (const Victim& victim : victims_) failed_names.insert(victim.name);
  std::list<Victim> candidates;
  if (fault.target == FaultTarget::kWorkers) {
    const std::vector<ProcessId> processes = workers_.list_processes();
    for (size_t index = 0; index < workers_.get_victim_count(); ++index) {
      candidates.push_back({.name = fmt::format("worker-{}", workers_.get_victim_workers(index).front()),
                            .victim_index = index,
                            .process = processes[index]});
    }
  } else {
    for (const std::string& name : list_target_nodes(fault, status, failed_names)) {
      candidates.push_back({.name = name, .process = cluster_->get_node(name).process});
    }
  }
  candidates.remove_if(
      [&](const Victim& victim) { return failed_names.contains(victim.name) || !is_running(victim.process); });
  return candidates;
}

std::vector<std::string> FaultInjector::list_target_nodes(const Fault& fault, const StatusResponse& status,
                                                          const std::set<std::string>& failed_names) {
  if (fault.targets_servers()) {
    if (!busiest_range_index_) busiest_range_index_ = find_busiest_range(*initial_status_, status);
    const size_t range_index = fault.target_index.value_or(*busiest_range_index_);
    if (fault.target == FaultTarget::kDomain)
      return list_domain_servers(status.map, fault.count, range_index, failed_names);
    return list_target_servers(status.map, fault.target, range_index, failed_names);
  }
  const NodeRole role = fault.target == FaultTarget::kManager ? NodeRole::kManager : NodeRole::kEtcd;
  std::vector<std::string> names;
  for (const LocalNode& node : cluster_->list_nodes()) {
    if (node.role == role) names.push_back(node.name);
  }
  try {
    std::ranges::rotate(names, role == NodeRole::kEtcd ? std::ranges::find(names, cluster_->find_etcd_leader().name)
                                                       : names.begin() + fault.target_index.value_or(0) % names.size());
  } catch (const Error&) {
    names.clear();  // An election is under way.
  }
  return names;
}

void FaultInjector::record_fault(const Fault& fault, const std::list<Victim>& victims) {
  FaultRecord& record = records_.emplace_back(FaultRecord{.fault = fault});
  for (const Victim& victim : victims) {
    record.victim_names.push_back(victim.name);
    if (victim.victim_index)
      std::ranges::copy(workers_.get_victim_workers(*victim.victim_index), std::back_inserter(record.workers));
  }
}

void FaultInjector::record_missing_target(const Fault& fault) {
  if (fault.target_index) return;  // A random schedule promises no particular fault.
  errors_.push_back(fmt::format("the fault with at_s = {}, action = {}, target = {}, count = {} found no target",
                                fault.at_s, get_action_name(fault.action), get_target_name(fault.target), fault.count));
}

bool FaultInjector::should_inject(const Victim& victim, double time_s) const {
  if (victim.is_injected) return false;
  const double max_delay_s = std::min(1.0, 2 * workload_.step_interval_ms / 1000);
  return !victim.victim_index || workers_.is_pushing(*victim.victim_index) || time_s > victim.fault.at_s + max_delay_s;
}

void FaultInjector::inject_fault(Victim& victim) {
  victim.is_injected = true;
  victim.fault.at_s = get_elapsed_s(start_time_);
  if (victim.fault.action == FaultAction::kIsolate) {
    victim.isolation.emplace(victim.process);
  } else if (victim.fault.action == FaultAction::kPause) {
    send_signal(victim.process, SIGSTOP);
  } else if (victim.victim_index) {
    workers_.kill_process(*victim.victim_index);
  } else {
    disable_etcd_restart(cluster_->get_cluster_file_path().parent_path(), cluster_->get_node(victim.name));
    send_signal(victim.process, SIGKILL);
  }
}

void FaultInjector::revert_fault(const Victim& victim) {
  if (victim.fault.action == FaultAction::kPause) send_signal(victim.process, SIGCONT);
  if (victim.fault.action != FaultAction::kRestart) return;
  if (victim.victim_index) {
    workers_.start_process(*victim.victim_index);
  } else {
    cluster_->restart_node(victim.name);
  }
}

}  // namespace chainps::bench
