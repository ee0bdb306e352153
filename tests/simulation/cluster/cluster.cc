#include "cluster/cluster.h"

#include "base/containers.h"
#include "base/test_hooks.h"
#include "membership/status/cluster_status.h"
#include "membership/store/stored_record.h"
#include "ring/placement.h"
#include "runtime/trace.h"

namespace chainps::simulation {

namespace {

constexpr Duration kGenerationPollInterval = 500ms;
constexpr Duration kCheckpointPollInterval = 100ms;

Buffer read_disk_file(const VirtualDisk& disk, const std::string& path) {
  return Buffer::copy_from(disk.files.at(path)->content);
}

}  // namespace

DataDirectoryOptions list_data_directory(const VirtualDisk& disk) {
  DataDirectoryOptions directory{.path = "data"};
  for (const auto& [path, file] : disk.files) directory.file_names.push_back(path.substr(path.find('/') + 1));
  directory.read_stop_markers(std::bind_front(read_disk_file, std::cref(disk)));
  return directory;
}

StoredConfiguration read_configuration(const VirtualDisk& disk) {
  return load_configuration(list_data_directory(disk), std::bind_front(read_disk_file, std::cref(disk)));
}

SimulatedServer::SimulatedServer(VirtualNetwork& network, Host& host, VirtualDisk& data_disk,
                                 VirtualDisk& checkpoint_disk, ServerNodeOptions options)
    : VirtualProcess(network, host, options.info.thread_count, options.info.id),
      info(options.info),
      data_disk(data_disk),
      checkpoint_disk(checkpoint_disk) {
  const DataDirectoryOptions& directory = options.data_directory = list_data_directory(data_disk);
  directory.add_predecessors(info);
  options.info = info;
  if (!info.is_durable()) {
    data_disk.files["data/" + DataFileName::make_start_marker(info.id).format_text()] =
        std::make_shared<VirtualDisk::File>(VirtualDisk::File{.is_name_synced = true});
  }
  const bool inherits_configuration = info.is_durable() || directory.has_cluster_files();
  if (inherits_configuration && !is_bug_seeded("no_stored_configuration")) {
    options.inherited_configuration = read_configuration(data_disk);
  }
  options.on_replacement = [this] {
    if (const auto callback = std::exchange(on_replacement, nullptr)) callback();
  };
  options.post_batch = [this](uint32_t thread_index, const FrameBatch& batch) {
    get_loop(thread_index).post_task([this, thread_index, batch] { nodes[thread_index].handle_sibling_frames(batch); });
  };
  for (; options.thread_index < info.thread_count; ++options.thread_index) {
    VirtualLoop& loop = get_loop(options.thread_index);
    FileSystem& data_files = data_file_systems.emplace_back(data_disk, network.get_scheduler(), loop);
    ServerNode& node = nodes.emplace_back(loop, memory, data_files, options);
    FileSystem& checkpoint_files = checkpoint_file_systems.emplace_back(checkpoint_disk, network.get_scheduler(), loop);
    checkpoint_services.emplace_back(
        CheckpointContext{info, loop, checkpoint_files, node, {.chunk_bytes = 200, .window_bytes = 16 * kKiB}});
    loop.set_accept_handler(node);
  }
}

const Role* SimulatedServer::find_role(const RangeConfig& range) const {
  const Replica* replica = nodes[range.get_thread_index(info)].get_replicas().find_replica(range.id);
  return is_running() && replica != nullptr && replica->get_config().epoch == range.epoch ? replica->get_role()
                                                                                          : nullptr;
}

SimulatedManager::SimulatedManager(VirtualNetwork& network, VirtualStore& store, MapHistory& maps,
                                   const ManagerNodeOptions& options)
    : VirtualProcess(network, network.get_host(options.manager_addresses[options.manager_index])),
      store_client(store, network, get_loop(), [this, &maps] { maps.record_map(node.get_map()); }),
      node(get_loop(), store_client, options) {
  get_loop().set_accept_handler(node);
}

Cluster::Cluster(VirtualNetwork& network, const ClusterOptions& options)
    : network_(network),
      options_(options),
      store_{network.get_host("etcd")},
      maps_([this](ServerId server) { return !get_server(server).is_alive(); },
            [this](ServerId server) { return get_server(server).has_crashed(); }),
      current_managers_(kManagerCount) {
  options_.limits.initial_index = LogIndex{options.counter_origin};
  for (uint32_t index = 0; index < kManagerCount; ++index) manager_addresses_.push_back(fmt::format("m{}", index));
  restart_managers();
  for (uint32_t index = 0; index < options.server_count + options.spare_count; ++index) {
    add_server(index >= options.server_count);
  }
  if (options.counter_origin != 0) store_initial_records();
  schedule_checkpoints();
}

void Cluster::schedule_checkpoints() {
  Scheduler& scheduler = network_.get_scheduler();
  scheduler.schedule_task(kCheckpointPollInterval, [this] { schedule_checkpoints(); });
  const ClusterMap& map = get_map();
  const MapVersion saved_version = checkpoint_.cluster_id == map.cluster_id ? checkpoint_.map_version : kNoMapVersion;
  if (!needs_checkpoint(map, saved_version) || std::exchange(is_taking_checkpoint_, true)) return;
  scheduler.schedule_task(options_.checkpoint_delay, [this, cluster_id = map.cluster_id, version = map.version] {
    is_taking_checkpoint_ = false;
    record_checkpoint(cluster_id, version);
  });
}

void Cluster::record_checkpoint(ClusterId cluster_id, MapVersion map_version) {
  write_trace("a checkpoint of map {} is saved", map_version);
  checkpoint_.cluster_id = cluster_id;
  checkpoint_.map_version = map_version;
  for (SimulatedManager* manager : current_managers_) {
    if (manager->is_alive()) manager->node.set_checkpoint_status(checkpoint_);
  }
}

void Cluster::store_initial_records() {
  std::vector<ServerInfo> servers(servers_.size());
  std::ranges::transform(servers_, servers.begin(), &SimulatedServer::info);
  ClusterMap map = create_initial_map(servers, options_.range_count, options_.replica_count);
  map.cluster_id = ClusterId{1};
  map.version = MapVersion{options_.counter_origin};
  map.lineage = {0};
  map.durability = options_.durability;
  for (RangeConfig& range : map.ranges) range.epoch = Epoch{options_.counter_origin};
  store_.records = {{kMapKey, encode_record(map)}, {kOwnersKey, encode_record(options_.counter_origin)}};
}

std::vector<SimulatedServer*> Cluster::list_live_servers() {
  std::vector<SimulatedServer*> servers;
  for (SimulatedServer& server : servers_) {
    if (server.is_alive() && !server.is_replaced) servers.push_back(&server);
  }
  return servers;
}

std::vector<SimulatedServer*> Cluster::list_stopped_servers() {
  std::vector<SimulatedServer*> servers;
  for (const auto& [address, server] : current_servers_) {
    if (!server->is_alive() && !server->is_replaced) servers.push_back(server);
  }
  return servers;
}

SimulatedServer& Cluster::add_server(bool is_spare) {
  Host& host = add_host();
  return start_server(host, host.address, is_spare);
}

SimulatedServer& Cluster::add_misconfigured_server() {
  Host& host = add_host();
  return start_server(host, host.address, /*is_spare=*/false, /*is_misconfigured=*/true);
}

SimulatedServer& Cluster::move_disk(SimulatedServer& server) {
  Host& host = add_host();
  data_disks_[host.address].restore_image(server.data_disk.take_image());
  server.data_disk.restore_image({});
  return start_server(host, host.address, server.info.starts_as_spare);
}

void Cluster::end_disk_faults() {
  for (auto& [host_name, disk] : data_disks_) disk.end_faults();
}

SimulatedServer& Cluster::clone_server(const SimulatedServer& server) {
  return start_server(add_host(), server.info.address, server.info.starts_as_spare);
}

void Cluster::restore_addresses() {
  std::map<std::string, std::vector<Host*>> hosts_by_address;
  for (const auto& [host_name, server] : current_servers_)
    hosts_by_address[server->info.address].push_back(&server->get_host());
  for (const auto& [address, hosts] : hosts_by_address) network_.assign_address(address, hosts);
}

SimulatedServer& Cluster::restart_server(SimulatedServer& server, uint64_t min_restore_generation) {
  current_servers_.at(server.get_host().address)->crash();
  return start_server(server.get_host(), server.info.address, server.info.starts_as_spare, /*is_misconfigured=*/false,
                      min_restore_generation);
}

SimulatedServer& Cluster::start_server(Host& host, const std::string& address, bool is_spare, bool is_misconfigured,
                                       uint64_t min_restore_generation) {
  Random& random = network_.get_scheduler().get_random();
  ServerInfo info{.id = ServerId{random.draw_bits()},
                  .name = options_.has_explicit_names ? "named-" + address : address,
                  .address = address,
                  .thread_count = static_cast<uint32_t>(random.draw_integer(1, options_.max_thread_count)),
                  .starts_as_spare = is_spare,
                  .protocol_version = kProtocolVersion};
  if (options_.failure_domain_count > 0) {
    info.failure_domain = fmt::format("rack{}", random.draw_integer(1, options_.failure_domain_count));
  }
  VirtualDisk& disk = data_disks_[host.address];
  if (disk.id == DiskId{}) disk.id = DiskId{to_underlying(info.id)};
  info.directory_id = disk.id;
  if ((options_.durability == Durability::kDisk) != is_misconfigured) info.durability = Durability::kDisk;
  disk.users.push_back(info.id);
  VirtualDisk& checkpoints =
      options_.has_local_checkpoint_disks ? local_checkpoint_disks_[host.address] : checkpoint_disk;
  SimulatedServer& server = servers_.emplace_back(network_, host, disk, checkpoints,
                                                  ServerNodeOptions{.info = info,
                                                                    .manager_addresses = manager_addresses_,
                                                                    .limits = options_.limits,
                                                                    .min_restore_generation = min_restore_generation});
  servers_by_id_[info.id] = current_servers_[host.address] = &server;
  return server;
}

void Cluster::restart_manager(uint32_t manager_index) {
  SimulatedManager*& manager = current_managers_[manager_index];
  if (manager != nullptr) manager->crash();
  const ManagerSettings settings{.server_count = options_.server_count,
                                 .range_count = options_.range_count,
                                 .replica_count = options_.replica_count,
                                 .failure_timeout = options_.failure_timeout,
                                 .durability = options_.durability,
                                 .min_failure_timeout = options_.min_failure_timeout,
                                 .allows_unsaved_model = false};
  manager =
      &managers_.emplace_back(network_, store_, maps_, ManagerNodeOptions{settings, manager_addresses_, manager_index});
  manager->node.set_checkpoint_status(checkpoint_);
}

void Cluster::restart_managers() {
  for (uint32_t index = 0; index < kManagerCount; ++index) restart_manager(index);
}

void Cluster::replace_cluster(const Manifest& manifest) {
  const ClusterMap map = make_restored_map(get_map(), /*unix_time_s=*/0);
  store_.records = {{kMapKey, encode_record(map)}, {kOwnersKey, encode_record(kOwnerDuringRestore)}};
  std::map<std::string, std::vector<CatalogChange>> pages;
  for (size_t index = 0; index < manifest.tables.size(); ++index)
    pages[get_catalog_page_key(index / kChangesPerPage)].push_back({manifest.tables[index]});
  for (const auto& [key, page] : pages) store_.records[key] = encode_record(page);
  ++store_.generation;
  maps_.start_generation(map.origin.restore_generation);
  for (SimulatedServer& server : servers_) server.is_replaced = true;
  for (uint32_t index = 0; index < kManagerCount; ++index) follow_generation(index);
}

void Cluster::follow_generation(uint32_t manager_index) {
  const SimulatedManager& manager = get_manager(manager_index);
  if (!manager.is_alive() || !manager.store_client.is_outdated()) return;
  if (manager.is_running() && store_.is_available && network_.is_reachable(manager.get_host(), store_.host))
    return restart_manager(manager_index);
  network_.get_scheduler().schedule_task(kGenerationPollInterval, [=, this] { follow_generation(manager_index); });
}

bool Cluster::is_repaired(const RangeConfig& range) {
  return range.members.size() == options_.replica_count && range.joiners.empty() && range.former_members.empty() &&
         !range.is_lost && std::ranges::all_of(range.members, [&](ServerId member) {
           const Role* role = get_server(member).find_role(range);
           return role != nullptr && role->get_phase() == ReplicaPhase::kServing;
         });
}

bool Cluster::is_repaired() {
  const std::vector<RangeConfig>& ranges = get_map().ranges;
  return !ranges.empty() &&
         std::ranges::all_of(ranges, [this](const RangeConfig& range) { return is_repaired(range); });
}

bool Cluster::is_map_distributed() {
  const auto has_map = [this](const auto& node) { return node.get_map().version == get_map().version; };
  return std::ranges::all_of(managers_,
                             [&](const auto& manager) { return !manager.is_alive() || has_map(manager.node); }) &&
         std::ranges::all_of(servers_, [&](const auto& server) {
           return !server.is_alive() || server.is_replaced || std::ranges::all_of(server.nodes, has_map);
         });
}

bool Cluster::must_survive(const RangeConfig& range, const SimulatedServer* next_victim) {
  return maps_.must_survive(
      range.id, [&](ServerId id) { return get_server(id).has_crashed() || &get_server(id) == next_victim; });
}

}  // namespace chainps::simulation
