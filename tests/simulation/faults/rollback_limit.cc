#include "faults/rollback_limit.h"

#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {

/// Returns what `server` reports to the managers or, if it is dead, what the next process on its disk will report.
std::pair<ServerInfo, MapVersion> get_machine_state(const SimulatedServer& server) {
  if (server.is_alive()) {
    MapVersion version{};
    for (const ServerNode& node : server.nodes) version = std::max(version, node.get_map().version);
    return {server.info, version};
  }
  const DataDirectoryOptions directory = list_data_directory(server.data_disk);
  return {{.directory_id = server.data_disk.id,
           .stopped_predecessors = directory.list_stopped_servers(),
           .durability = server.info.durability},
          read_configuration(server.data_disk).map.version};
}

/// Counts the machines that still have a newer map, of those that `record` relies on.
size_t count_machines_with_newer_map(Cluster& cluster, const MapRecord& record) {
  const auto has_newer_map = [&](const SimulatedServer* server) {
    // With a second machine under its name, it looks as if it had returned empty.
    const auto is_twin = [&](const SimulatedServer* other) {
      return other != server && other->info.name == server->info.name;
    };
    if (record.cause == RecoveryCause::kRestart && std::ranges::any_of(cluster.list_live_servers(), is_twin))
      return false;
    const auto state = get_machine_state(*server);
    return state.second > record.map.version &&
           std::ranges::any_of(record.map.servers, [&](const ServerRecord& listed) {
             const bool is_relied_on =
                 record.cause == RecoveryCause::kRestart ? listed.is_available() : listed.may_have_data();
             return is_relied_on && state.first.has_data_of(listed.info);
           });
  };
  return std::ranges::count_if(cluster.list_live_servers(), has_newer_map) +
         std::ranges::count_if(cluster.list_stopped_servers(), has_newer_map);
}

bool has_machine_with_map(Cluster& cluster) {
  const auto has_map = [](const SimulatedServer* server) { return get_machine_state(*server).second != kNoMapVersion; };
  return std::ranges::any_of(cluster.list_live_servers(), has_map) ||
         std::ranges::any_of(cluster.list_stopped_servers(), has_map);
}

/// If no machine has a map after a wipe, the managers wait for an operator. This one finds a backup.
void start_restoring_wiped_map(Simulation& simulation) {
  simulation.scheduler.schedule_task(1s, [&simulation] {
    Cluster& cluster = simulation.cluster;
    VirtualStore::Records records = cluster.get_store().records;
    const SimulatedManager& manager = cluster.get_manager(0);
    if (records[kMapKey].empty() && manager.is_alive() && manager.node.get_map().version == kNoMapVersion &&
        manager.node.get_status().store_status.code == StatusCode::kDataLoss && !has_machine_with_map(cluster)) {
      record_probe("wiped_map_restored");
      records[kMapKey] = encode_record(cluster.get_map());
      restore_store(simulation, records);
    }
    start_restoring_wiped_map(simulation);
  });
}

}  // namespace

void exclude_undetectable_rollbacks(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  start_restoring_wiped_map(simulation);
  cluster.get_store().map_swap_filter = [&cluster](const std::string& old_value, const std::string& new_value) {
    MapRecord old_record;
    MapRecord new_record;
    throw_if_error(decode_map_record({}, old_value, old_record));
    throw_if_error(decode_map_record({}, new_value, new_record));
    if (old_value.empty() && cluster.get_map().version != kNoMapVersion &&
        new_record.map.cluster_id != cluster.get_map().cluster_id && !has_machine_with_map(cluster)) {
      record_probe("undetectable_wipe");
      write_trace(
          "neither the store nor a server has a map, so the store receives the latest instead of a new cluster");
      return mark_map_record(encode_record(cluster.get_map()), RecoveryCause::kRollback);
    }
    if (!old_record.fence || old_record.map.version >= old_record.fence->min_version ||
        new_record.fence != old_record.fence || !has_later_epoch_served(cluster, old_record.map)) {
      return new_value;
    }
    if (count_machines_with_newer_map(cluster, old_record) > 0) return new_value;
    record_probe("undetectable_rollback");
    write_trace("the rollback to map {} is undetectable, so the store receives the latest map", old_record.map.version);
    return mark_map_record(encode_record(cluster.get_map()), old_record.cause);
  };
}

}  // namespace chainps::simulation
