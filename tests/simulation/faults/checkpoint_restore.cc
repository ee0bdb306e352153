#include "faults/checkpoint_restore.h"

#include "base/error.h"
#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "checkpoint/loader.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "membership/store/stored_record.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {

constexpr const char* kReplacedTableName = "replaced";

/// Returns the latest process of each machine whose address no other machine uses.
std::vector<SimulatedServer*> list_machines_with_own_address(Cluster& cluster) {
  std::vector<SimulatedServer*> servers = cluster.list_live_servers();
  std::ranges::copy(cluster.list_stopped_servers(), std::back_inserter(servers));
  std::map<std::string, int> machine_counts;
  for (const SimulatedServer* server : servers) ++machine_counts[server->info.address];
  std::erase_if(servers, [&](const SimulatedServer* server) { return machine_counts[server->info.address] > 1; });
  return servers;
}

}  // namespace

void CheckpointRestore::replace_cluster() {
  record_probe("restore");
  Workload& workload = simulation_.workload;
  const std::vector<const Checkpointer*> checkpoints = simulation_.list_confirmed_checkpoints();
  const std::string directory = context_.random.draw_element(checkpoints)->options.directory;
  const std::vector<SimulatedServer*> old_servers = list_machines_with_own_address(context_.cluster);
  silence_old_cluster();
  awaited_groups_ = list_awaited_groups(context_.cluster.get_map(), /*may_be_outdated=*/false);
  std::vector<ServerInfo> old_infos(old_servers.size());
  std::ranges::transform(old_servers, old_infos.begin(), &SimulatedServer::info);
  const auto has_old_files = [](const SimulatedServer* server) { return server->has_lost_files; };
  assumes_stopped_ = context_.random.draw_boolean() || !list_silent_names(awaited_groups_, old_infos).empty() ||
                     std::ranges::any_of(old_servers, has_old_files);
  simulation_.replace_cluster(directory);
  workload.get_history().private_tables[kReplacedTableName] = {&workload.get_history().calls.front()};
  for (Worker* worker : replaced_workers_) schedule_replaced_call(*worker, 30);
  start_new_servers(old_servers);
  // They must wait for the end of the restore.
  for (uint32_t index = 0; index < workload.get_options().worker_count; ++index)
    workload.start_training(workload.start_worker(fmt::format("worker{}", index)));

  simulation_.wait_until("the first map of the restore", [&] { return !context_.cluster.get_map().ranges.empty(); });
  do {
    load_checkpoint(directory);
  } while (context_.random.draw_boolean(20));
  if (!assumes_stopped_) {
    record_probe("restore_acknowledged");
    simulation_.wait_until("the acknowledgements of the restore", [this] { return awaited_groups_.empty(); });
  }
  VirtualStore::Records& records = context_.cluster.get_store().records;
  if (records[kOwnersKey] != encode_record(kOwnerDuringRestore)) throw Violation("restore: a manager has ended it");
  records[kOwnersKey] = encode_record(kRestoreOwner);
  context_.store_snapshots = {records};
  if (context_.random.draw_boolean(80)) return;

  // A loader that was paused resumes while the workers train.
  simulation_.scheduler.run_for(context_.random.draw_duration(1ms, 300ms));
  const Manifest manifest = read_manifest(context_.cluster.checkpoint_disk, directory);
  try {
    load_part(directory, manifest, context_.random.draw_integer(0, count_parts(manifest) - 1), "restore",
              /*has_faults=*/false);
  } catch (const Error&) {
    record_probe("late_load_refused");
  }
}

void CheckpointRestore::silence_old_cluster() {
  Random& random = context_.random;
  Cluster& cluster = context_.cluster;
  const uint32_t survivor_percent = random.draw_choice({0, 30, 100});
  NetworkRule cut{.is_bidirectional = true, .effect = random.draw_choice({RuleEffect::kHold, RuleEffect::kRefuse})};
  for (SimulatedServer* server : cluster.list_live_servers()) {
    if (random.draw_boolean(survivor_percent)) {
      record_probe("restore_with_survivors");
      cut.sources.push_back(&server->get_host());
    } else if (random.draw_boolean()) {
      cut_power(*server, random);
    } else {
      begin_server_stop(simulation_, *server, [] {});
    }
  }
  simulation_.wait_until("the exits of the stopping servers", [&] {
    return std::ranges::none_of(cluster.list_live_servers(), &SimulatedServer::is_stopping);
  });
  for (Worker* worker : simulation_.workload.list_live_workers()) {
    if (!worker->is_open() || random.draw_boolean(20)) {
      worker->crash();
      continue;
    }
    replaced_workers_.push_back(worker);
    if (random.draw_boolean()) cut.sources.push_back(&worker->get_host());
  }
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index)
    cut.destinations.push_back(&cluster.get_manager(index).get_host());
  if (!cut.sources.empty()) context_.add_temporary_rule(cut);
}

// A machine of the replaced cluster returns with its data directory, a surviving one once a manager reaches it.
void CheckpointRestore::start_new_servers(const std::vector<SimulatedServer*>& old_servers) {
  Cluster& cluster = context_.cluster;
  for (SimulatedServer* server : old_servers) {
    if (server->is_alive()) {
      server->on_replacement = [this, server] {
        record_probe("restart_in_place");
        simulation_.scheduler.schedule_task(context_.random.draw_duration(1ms, 100ms),
                                            [this, server] { start_successor(*server); });
      };
    } else if (!assumes_stopped_ || context_.random.draw_boolean(70)) {
      start_successor(*server);
    }
  }
  const auto is_serving = [](const SimulatedServer* server) { return !server->info.starts_as_spare; };
  while (std::ranges::count_if(cluster.list_live_servers(), is_serving) < cluster.get_options().server_count)
    cluster.add_server();
}

void CheckpointRestore::start_successor(SimulatedServer& server) {
  const uint64_t min_generation = server.is_alive() ? server.nodes.front().get_map().origin.restore_generation + 1 : 0;
  remove_ended_groups(awaited_groups_, {context_.cluster.restart_server(server, min_generation).info});
}

// Each share has its own loader. The command loads the parts that no server has.
void CheckpointRestore::load_checkpoint(const std::string& directory) {
  Cluster& cluster = context_.cluster;
  const Manifest manifest = read_manifest(cluster.checkpoint_disk, directory);
  ShareResponses responses;
  for (const SimulatedServer* server : cluster.list_live_servers()) {
    ShareResponse& response = responses[server->info.id] = {.has_listed_files = true};
    for (PartIndex part = 0; part < count_parts(manifest); ++part) {
      if (context_.random.draw_boolean(30)) response.held_parts.push_back(part);
    }
  }
  const SharePlan plan = plan_shares(count_parts(manifest), {}, responses);
  for (const auto& [server, share] : plan.shares) {
    for (const PartIndex part : share)
      load_part(directory, manifest, part, "loader-" + cluster.get_server(server).get_host().address,
                /*has_faults=*/true);
  }
  for (const PartIndex part : plan.unheld_parts) load_part(directory, manifest, part, "restore", /*has_faults=*/true);
}

void CheckpointRestore::load_part(const std::string& directory, const Manifest& manifest, PartIndex part,
                                  const std::string& host, bool has_faults) {
  Cluster& cluster = context_.cluster;
  VirtualProcess& process =
      loaders_.try_emplace(host, simulation_.network, simulation_.network.get_host(host)).first->second;
  const auto run_loop = [&](const ManagerCaller& /*managers*/, const Condition& condition) {
    if (has_faults && context_.random.draw_boolean(10)) inject_load_fault(process.get_host());
    simulation_.wait_until("the replies to the restore", condition);
  };
  const ClusterMap map = cluster.get_map();
  CheckpointLoader loader(process.get_loop(), cluster.get_manager_addresses(), map, run_loop);
  if (part == manifest.ranges.size()) return loader.load_sessions(manifest);
  const CheckpointChain chain = open_checkpoint(cluster.checkpoint_disk, directory);
  chain.add_ancestors(chain.open_own_copy(context_.random.draw_element(manifest.ranges[part])))
      .read_records(std::bind_front(&CheckpointLoader::load_records, &loader));
  loader.flush_requests();
}

// These faults end by themselves and lose no range, so the load must complete.
void CheckpointRestore::inject_load_fault(const Host& loader_host) {
  Random& random = context_.random;
  Cluster& cluster = context_.cluster;
  simulation_.scheduler.run_for(random.draw_duration(20us, 5ms));
  context_.set_focus_host(random.draw_boolean() ? &loader_host : nullptr);
  if (cluster.get_options().replica_count == 3 && cluster.is_repaired() && random.draw_boolean(20)) {
    SimulatedServer& server = context_.draw_server();
    if (context_.try_crash_server(server)) cluster.restart_server(server);
    return;
  }
  const std::vector<Fault> faults = random.draw_boolean() ? list_process_faults() : list_network_faults();
  random.draw_weighted_element(faults, UINT64_MAX).inject(context_);
}

void CheckpointRestore::overwrite_rows(Worker& worker, Completion completion) {
  const TrackedRow& row = context_.random.draw_element(simulation_.workload.get_history().rows);
  const std::vector<float> values(kTrackedDim, 7);
  const PushPart part{row.table, {&row.id, 1}, values, SectionKind::kAssign};
  Session& session = worker.get_session();
  session.add_table(*row.table);
  session.push(build_push(*session.get_range_index(), {&part, 1}), session.get_commit().step + 1,
               std::move(completion));
}

void CheckpointRestore::schedule_replaced_call(Worker& worker, int remaining_count) {
  if (remaining_count == 0) return;
  simulation_.scheduler.schedule_task(context_.random.draw_duration(1ms, 1s), [=, this, &worker] {
    Random& random = context_.random;
    const auto ignore_result = [](const auto&... /*result*/) {};
    if (random.draw_boolean(80)) {
      overwrite_rows(worker, [&worker, is_late = !assumes_stopped_ && awaited_groups_.empty()](const Status& status) {
        if (is_late && status.is_ok())
          throw Violation("restore: {} has pushed after the last acknowledgement", worker.get_record().address);
      });
    } else if (random.draw_boolean()) {
      worker.get_session().request_tables(TableAction::kCreate, {kReplacedTableName, 1}, ignore_result);
    } else {
      const TableRecord* table = random.draw_element(simulation_.workload.get_tracked_tables());
      worker.get_session().request_tables(TableAction::kDrop, table->spec, ignore_result);
    }
    schedule_replaced_call(worker, remaining_count - 1);
  });
}

void CheckpointRestore::check_replaced_workers() {
  if (replaced_workers_.empty()) return;
  simulation_.scheduler.run_for(kMaxCallDuration);
  for (Worker* worker : replaced_workers_) {
    overwrite_rows(*worker, [worker](const Status& status) {
      if (status.is_ok())
        throw Violation("restore: the replaced cluster still serves {}", worker->get_record().address);
    });
  }
  simulation_.scheduler.run_for(200ms);
}

}  // namespace chainps::simulation
