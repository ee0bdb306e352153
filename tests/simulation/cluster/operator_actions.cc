#include "cluster/operator_actions.h"

#include <set>
#include <sstream>

#include "base/test_hooks.h"
#include "membership/status/cluster_status.h"
#include "membership/store/map_record.h"
#include "membership/store/map_recovery.h"
#include "ring/placement.h"

namespace chainps::simulation {
namespace {

void send_to_managers(Simulation& simulation, const Buffer& frame) {
  for (const std::string& address : simulation.cluster.get_manager_addresses()) {
    simulation.raw_client.send_to_manager(address, frame);
  }
}

void accept_loss_of_servers(Simulation& simulation, const std::vector<ServerId>& servers) {
  write_trace("accept the loss of {}", simulation.cluster.get_map().format_names(servers));
  const Buffer frame = encode_message(
      ServerActionRequest{.action = ServerAction::kRemove, .servers = servers, .accepts_data_loss = true});
  // Like `chainps remove`, it repeats the request: a manager refuses it during each periodic read of the store.
  for (const Duration delay : {0ms, 100ms})
    simulation.scheduler.schedule_task(delay, [&simulation, frame] { send_to_managers(simulation, frame); });
}

/// Returns the arguments of the `chainps remove` command in `reason`, if it has one.
std::vector<ServerId> parse_advised_servers(const std::string& reason) {
  const std::string command = format_removal_command({});
  const size_t offset = reason.find(command);
  std::istringstream arguments(offset != std::string::npos ? reason.substr(offset + command.size()) : "");
  std::vector<ServerId> servers;
  for (uint64_t id = 0; arguments >> std::hex >> id;) servers.push_back(ServerId{id});
  return servers;
}

bool has_left_files(const SimulatedServer& server) {
  return server.info.is_durable() || server.has_stopped || server.has_log_files();
}

/// Whether `server` is dead, and no process has or will have its files.
bool is_gone(Cluster& cluster, const SimulatedServer& server) {
  for (const SimulatedServer* other : cluster.list_live_servers()) {
    if (&other->get_host() == &server.get_host()) return !other->info.has_promises_of(server.info);
  }
  for (const SimulatedServer* other : cluster.list_stopped_servers()) {
    if (&other->get_host() == &server.get_host() && !other->info.has_promises_of(server.info)) return true;
  }
  return !has_left_files(server);
}

/// Whether a live server on the machine of the dead server `server` has its explicit name, but not its files.
bool has_returned_empty(Cluster& cluster, const SimulatedServer& server) {
  return std::ranges::any_of(cluster.list_live_servers(), [&](const SimulatedServer* other) {
    return &other->get_host() == &server.get_host() && !other->info.has_promises_of(server.info) &&
           (server.info.name != server.info.address || other->info.has_files_of(server.info));
  });
}

void remove_dead_witnesses(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  VirtualStore::Records records = cluster.get_store().records;
  MapRecord stored;
  throw_if_error(decode_map_record({}, records[kMapKey], stored));
  if (!stored.fence) return;
  const auto needs_operator = [&](const ServerRecord& record) {
    const SimulatedServer& server = cluster.get_server(record.info.id);
    return !server.is_alive() && !has_returned_empty(cluster, server) &&
           (is_gone(cluster, server) || server.get_host().process == nullptr);
  };
  // After a restart of the store, the managers must not wait for servers that have all returned empty.
  if (stored.cause == RecoveryCause::kRestart && std::ranges::none_of(stored.map.servers, needs_operator)) return;
  ServerActionRequest request{.action = ServerAction::kRemove, .accepts_data_loss = true};
  for (const ServerRecord& record : stored.map.servers) {
    const SimulatedServer& server = cluster.get_server(record.info.id);
    // The recovery of the map waits for the process that will find the logs of a crashed witness.
    if (!server.info.is_durable() && server.has_log_files() && server.get_host().process == nullptr)
      cluster.restart_server(cluster.get_server(record.info.id));
    if (!is_gone(cluster, server)) continue;
    // The checkers accept no loss, so this operator finds a backup if a lost epoch has served. No witness has the maps
    // that followed an earlier removal of all of them, so a second removal would fork those.
    const bool has_lost_recovery = cluster.get_map().version >= stored.map.version + kRecoveryVersionGap;
    if (has_lost_recovery || has_later_epoch_served(cluster, stored.map)) {
      records[kMapKey] = encode_record(cluster.get_map());
      return restore_store(simulation, records);
    }
    request.servers.push_back(record.info.id);
  }
  if (!request.servers.empty()) send_to_managers(simulation, encode_message(request));
}

/// Returns the participants in the epoch of `entry` whose machines have returned with empty disks, or all of them if
/// each disk is old or empty.
std::vector<ServerId> list_erased_participants(Cluster& cluster, const RangeConfig& range, const EpochJoiners& entry) {
  std::vector<ServerId> servers = entry.joiners;
  servers.insert(servers.end(), range.members.begin(), range.members.end());
  for (const FormerMember& former_member : range.former_members) {
    if (former_member.eviction_epoch > entry.epoch) servers.push_back(former_member.server);
  }
  if (std::ranges::all_of(servers, [&](ServerId server) { return cluster.get_server(server).has_lost_files; }))
    return servers;
  std::erase_if(servers, [&](ServerId server) { return !is_gone(cluster, cluster.get_server(server)); });
  return servers;
}

/// A rebuild waits for an operator if two disks of one epoch have returned empty, or none is readable. No fault
/// replaces two disks of one range, but the managers may make the dead process of another replaced disk a joiner.
void remove_erased_participants(Simulation& simulation) {
  const ClusterMap& map = simulation.cluster.get_map();
  for (const RangeConfig& range : map.ranges) {
    if (std::ranges::any_of(range.members, std::bind_front(&ClusterMap::is_available, &map))) continue;
    for (const EpochJoiners& entry : range.joiner_history) {
      const std::vector<ServerId> servers = list_erased_participants(simulation.cluster, range, entry);
      std::set<DiskId> disks;
      for (const ServerId server : servers) {
        if (const ServerInfo& info = map.find_server(server)->info; info.is_durable()) disks.insert(info.directory_id);
      }
      if (disks.size() < 2) continue;
      record_probe("erased_disks_removed");
      send_to_managers(simulation,
                       encode_message(ServerActionRequest{
                           .action = ServerAction::kRemove, .servers = servers, .accepts_data_loss = true}));
    }
  }
}

/// Follows the advice of `status` for a range that still waits after two of its directories were emptied. One emptied
/// directory must need no operator.
void accept_loss_of_erased_directories(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  const ClusterMap& map = cluster.get_map();
  for (const RangeConfig& range : map.ranges) {
    if (std::ranges::any_of(range.members, std::bind_front(&ClusterMap::is_available, &map))) continue;
    std::vector<ServerId> servers = range.list_referenced_servers();
    std::erase_if(servers, [&](ServerId server) { return !cluster.get_server(server).has_lost_files; });
    std::set<const VirtualDisk*> disks;
    for (const ServerId server : servers) disks.insert(&cluster.get_server(server).data_disk);
    if (disks.size() < 2) continue;
    for (const ServerId server : servers) accept_loss_of_server(simulation, cluster.get_server(server));
  }
}

/// One disk of an epoch with only two waits for an operator if no manager has heard the range's last index. This one
/// follows the advice of `status`, provided that it names only servers whose disks have been replaced.
void accept_unverified_disk(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  const SimulatedManager& manager = cluster.get_manager(0);
  if (!manager.is_alive() || cluster.get_options().durability != Durability::kDisk) return;
  const StatusResponse status = manager.node.get_status();
  const auto has_lost_files = [&](ServerId server) { return cluster.get_server(server).has_lost_files; };
  for (const StalledRange& stall : status.stalled_ranges) {
    const RangeConfig& range = *status.map.find_range(stall.range);
    const std::vector<ServerId> servers = parse_advised_servers(stall.reason);
    const auto has_two_disks = [&](const EpochJoiners& entry) {
      const auto was_member = [&](const FormerMember& member) { return member.eviction_epoch > entry.epoch; };
      return entry.joiners.size() + range.members.size() + std::ranges::count_if(range.former_members, was_member) == 2;
    };
    if (!stall.reason.starts_with("the files that returned may be old") || range.min_rebuilt_index != kNoLogIndex ||
        !std::ranges::all_of(servers, has_lost_files) ||
        (status.map.replica_count > 2 && std::ranges::none_of(range.joiner_history, has_two_disks)))
      continue;
    record_probe("unverified_disk_accepted");
    accept_loss_of_servers(simulation, servers);
  }
}

/// If all voters but one are dead, the managers wait for proof of one end. This operator follows their advice.
void replace_dead_voter(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  const ClusterMap& map = cluster.get_map();
  std::vector<ServerId> dead_voters;
  for (const ServerRecord& record : map.servers) {
    if (record.is_voter && !cluster.get_server(record.info.id).is_alive()) dead_voters.push_back(record.info.id);
  }
  const auto live_count = std::ranges::count_if(map.servers, &ServerRecord::is_voter) - std::ssize(dead_voters);
  const SimulatedManager& manager = cluster.get_manager(0);
  if (dead_voters.empty() || live_count >= 2 || !manager.is_alive()) return;
  const auto is_advice = [](const StalledRange& stall) { return stall.reason.starts_with("all servers but one"); };
  if (std::ranges::none_of(manager.node.get_status().stalled_ranges, is_advice)) return;
  if (dead_voters.size() <= 2) throw Violation("progress: two dead voters need an operator");
  record_probe("dead_voter_replaced");
  SimulatedServer& voter = cluster.get_server(simulation.scheduler.get_random().draw_element(dead_voters));
  voter.get_host().process == nullptr ? void(cluster.restart_server(voter))
                                      : request_server_action(simulation, ServerAction::kRemove, voter);
}

/// A server that has followed a lost map keeps its data until an operator chooses a branch. This one chooses the
/// recovered map, so the checkers fail if the other has acknowledged anything.
void erase_abandoned_servers(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  for (SimulatedServer* server : cluster.list_live_servers()) {
    const auto is_abandoned = [](const ServerNode& node) {
      return node.build_heartbeat().abandoning_recovery.has_value();
    };
    if (std::ranges::none_of(server->nodes, is_abandoned)) continue;
    write_trace("empty the data directory of {}", server->info.name);
    server->crash();
    for (const ServerId user : server->data_disk.users) cluster.get_server(user).has_lost_files = true;
    simulation.scheduler.schedule_task(5s, [&simulation] { accept_loss_of_erased_directories(simulation); });
    server->data_disk.restore_image({});
    cluster.restart_server(*server);
  }
}

}  // namespace

bool has_later_epoch_served(Cluster& cluster, const ClusterMap& old_map) {
  for (const auto& entry : cluster.get_map_history().get_maps()) {
    const ClusterMap& map = entry.second;
    for (const RangeConfig& range : map.ranges) {
      const auto has_adopted_map = [&](ServerId participant) {
        const SimulatedServer& server = cluster.get_server(participant);
        return server.nodes[range.get_thread_index(server.info)].get_map().version >= map.version;
      };
      if (range.epoch > old_map.ranges[old_map.find_range_index(range.arc.first)].epoch && !range.members.empty() &&
          std::ranges::all_of(range.list_participants(), has_adopted_map)) {
        return true;
      }
    }
  }
  return false;
}

void request_server_action(Simulation& simulation, ServerAction action, const SimulatedServer& server) {
  write_trace("request action {} for {}", to_underlying(action), server.info.name);
  send_to_managers(simulation, encode_message(ServerActionRequest{.action = action, .servers = {server.info.id}}));
}

void accept_loss_of_server(Simulation& simulation, const SimulatedServer& server) {
  accept_loss_of_servers(simulation, {server.info.id});
}

std::vector<ServerId> run_advised_removal(Simulation& simulation) {
  const StatusResponse status = simulation.cluster.get_manager(0).node.get_status();
  for (const StalledRange& stall : status.stalled_ranges) {
    std::vector<ServerId> servers = parse_advised_servers(stall.reason);
    if (servers.empty()) continue;
    accept_loss_of_servers(simulation, servers);
    return servers;
  }
  return {};
}

void restore_store(Simulation& simulation, const VirtualStore::Records& backup, RecoveryCause cause) {
  write_trace("restore the store from {}", cause == RecoveryCause::kRestart ? "images of its disks" : "a backup");
  VirtualStore& store = simulation.cluster.get_store();
  store.restore_snapshot(backup);
  store.restart_members(cause);
}

void start_removing_dead_witnesses(Simulation& simulation) {
  simulation.scheduler.schedule_task(1s, [&simulation] {
    remove_dead_witnesses(simulation);
    remove_erased_participants(simulation);
    accept_unverified_disk(simulation);
    erase_abandoned_servers(simulation);
    replace_dead_voter(simulation);
    start_removing_dead_witnesses(simulation);
  });
}

void publish_successor_map(Simulation& simulation, ClusterMap map) {
  ++map.version;
  map.lineage.push_back(simulation.scheduler.get_random().draw_bits());
  simulation.cluster.get_store().records[kMapKey] = encode_record(map);
  simulation.cluster.record_map(map);
  send_to_managers(simulation, encode_message(MapUpdate{map}));
}

bool try_split_range(Simulation& simulation, RingPosition position) {
  ClusterMap map = simulation.cluster.get_map();
  VirtualStore& store = simulation.cluster.get_store();
  const size_t range_index = map.find_range_index(position);
  const RangeConfig& range = map.ranges[range_index];
  if (!store.is_available || store.records[kMapKey] != encode_record(map)) return false;
  if (!map.can_split(range) || position == range.arc.last) return false;
  RangeConfig part = split_off_range(map.ranges[range_index], position, map.allocate_range_id());
  map.ranges.insert(map.ranges.begin() + static_cast<ptrdiff_t>(range_index), std::move(part));
  publish_successor_map(simulation, std::move(map));
  return true;
}

bool try_plan_merges(Simulation& simulation) {
  ClusterMap map = simulation.cluster.get_map();
  VirtualStore& store = simulation.cluster.get_store();
  if (!store.is_available || store.records[kMapKey] != encode_record(map)) return false;
  for (size_t index = map.ranges.size(); index-- > 0;) {
    RangeConfig& range = map.ranges[index];
    if (range.boundary == RangeBoundary::kPermanent) continue;
    range.boundary = RangeBoundary::kMerging;
    range.planned_chain = map.ranges[index + 1].planned_chain;
    range.token_holder = map.ranges[index + 1].token_holder;
  }
  if (map == simulation.cluster.get_map()) return false;
  publish_successor_map(simulation, std::move(map));
  return true;
}

bool try_cancel_merges(Simulation& simulation) {
  ClusterMap map = simulation.cluster.get_map();
  VirtualStore& store = simulation.cluster.get_store();
  if (!store.is_available || store.records[kMapKey] != encode_record(map)) return false;
  for (RangeConfig& range : map.ranges) {
    if (range.boundary == RangeBoundary::kMerging) range.boundary = RangeBoundary::kSplit;
  }
  if (map == simulation.cluster.get_map()) return false;
  publish_successor_map(simulation, std::move(map));
  return true;
}

}  // namespace chainps::simulation
