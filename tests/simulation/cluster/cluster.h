#pragma once

#include <deque>
#include <string>
#include <vector>

#include "checkpoint/service.h"
#include "cluster/map_history.h"
#include "membership/manager_node.h"
#include "rows/heap_memory.h"
#include "runtime/virtual_disk.h"
#include "runtime/virtual_store.h"

namespace chainps::simulation {

struct ClusterOptions {
  uint32_t server_count = 5;
  uint32_t spare_count = 0;
  uint32_t range_count = 5;
  uint32_t replica_count = 3;
  uint32_t failure_domain_count = 0;  // 0: the servers have no labels.
  uint32_t max_thread_count = 2;      // Each server process draws its own count.
  Duration failure_timeout = ManagerSettings{}.failure_timeout;
  Duration min_failure_timeout = ManagerSettings{}.min_failure_timeout;
  ServerLimits limits{.copy_window_bytes = kKiB};  // A copy of a few rows then takes many round trips.
  /// If not 0, map versions, epochs, log indexes, owner numbers, ballots, sequences and steps start here.
  uint64_t counter_origin = 0;
  Durability durability = Durability::kMemory;
  /// How long after the managers need a checkpoint they are told of one. It stands for the CheckpointScheduler.
  Duration checkpoint_delay = 300ms;
  bool has_explicit_names = false;          // Otherwise a server's name is its address, as without --name.
  bool has_local_checkpoint_disks = false;  // Otherwise all servers use Cluster::checkpoint_disk.
};

/// Returns what a server that starts on `disk` finds there.
DataDirectoryOptions list_data_directory(const VirtualDisk& disk);
StoredConfiguration read_configuration(const VirtualDisk& disk);

struct SimulatedServer : VirtualProcess {
  SimulatedServer(VirtualNetwork& network, Host& host, VirtualDisk& data_disk, VirtualDisk& checkpoint_disk,
                  ServerNodeOptions options);

  /// Returns null unless the server is running, and has a role in this epoch of `range`.
  [[nodiscard]] const Role* find_role(const RangeConfig& range) const;
  [[nodiscard]] bool is_stopping() const { return stop_time.has_value(); }
  /// Whether its disk has logs of it, with which the next process there would confirm a map in its place.
  [[nodiscard]] bool has_log_files() const {
    return contains_value(list_data_directory(data_disk).list_writers(DataFileKind::kJoinerLog), info.id);
  }
  /// Whether it has ended without saving its data.
  [[nodiscard]] bool has_crashed() const { return !is_alive() && !has_stopped; }

  std::optional<TimePoint> stop_time;    // When it was asked to stop.
  bool has_stopped = false;              // It has written its stop marker.
  bool has_lost_files = false;           // Its disk has since returned old or empty.
  bool is_replaced = false;              // A restore has replaced its cluster, so Cluster does not list it.
  std::function<void()> on_replacement;  // Called once, when a manager tells it of that.
  ServerInfo info;
  HeapMemory memory;
  VirtualDisk& data_disk;
  VirtualDisk& checkpoint_disk;
  std::deque<VirtualFileSystem> data_file_systems;
  std::deque<ServerNode> nodes;  // One per thread.
  std::deque<VirtualFileSystem> checkpoint_file_systems;
  std::deque<CheckpointService> checkpoint_services;
};

struct SimulatedManager : VirtualProcess {
  SimulatedManager(VirtualNetwork& network, VirtualStore& store, MapHistory& maps, const ManagerNodeOptions& options);

  VirtualStoreClient store_client;
  ManagerNode node;
};

/// Production servers and managers on a virtual network. References to processes stay valid after they crash.
class Cluster {
 public:
  static constexpr uint32_t kManagerCount = 3;

  Cluster(VirtualNetwork& network, const ClusterOptions& options);

  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  [[nodiscard]] const std::vector<std::string>& get_manager_addresses() const { return manager_addresses_; }
  VirtualStore& get_store() { return store_; }
  SimulatedManager& get_manager(uint32_t manager_index) { return *current_managers_[manager_index]; }
  SimulatedServer& get_server(ServerId server) { return *servers_by_id_.at(server); }
  std::vector<SimulatedServer*> list_live_servers();
  /// Returns the crashed servers at whose addresses no other process has started.
  std::vector<SimulatedServer*> list_stopped_servers();

  /// Starts a server on a new host.
  SimulatedServer& add_server(bool is_spare = false);
  /// Its cluster file names the other durability, so it refuses every map.
  SimulatedServer& add_misconfigured_server();
  /// Starts a server on a new host with the data disk of `server`, which has crashed. Its host gets an empty disk.
  SimulatedServer& move_disk(SimulatedServer& server);
  void end_disk_faults();
  /// Crashes the process at the address of `server` if it is alive, and starts an empty one there.
  SimulatedServer& restart_server(SimulatedServer& server, uint64_t min_restore_generation = 0);
  /// Starts a server on a new host under the name and the address of `server`, which keeps running.
  SimulatedServer& clone_server(const SimulatedServer& server);
  /// Makes each address lead to all hosts that use it.
  void restore_addresses();
  /// From now on a crash verdict on a live server is no Violation.
  void permit_false_verdicts() { maps_.permit_false_verdicts(); }
  void restart_manager(uint32_t manager_index);
  void restart_managers();
  /// Tells the managers of a saved checkpoint that began in `map_version`.
  void record_checkpoint(ClusterId cluster_id, MapVersion map_version);
  /// Stores the records of a new cluster that waits for the rows of `manifest`, as a restore does. The
  /// processes keep running. Each manager starts again once it notices the new generation.
  void replace_cluster(const Manifest& manifest);

  /// The newest map that any manager has held.
  [[nodiscard]] const ClusterMap& get_map() const { return maps_.get_latest_map(); }
  [[nodiscard]] const MapHistory& get_map_history() const { return maps_; }
  [[nodiscard]] bool has_reported_loss() const { return maps_.has_reported_loss(); }
  void record_map(const ClusterMap& map) { maps_.record_map(map); }
  /// Whether `range` has replica_count members, all running and serving in its epoch, and no joiner or former member.
  bool is_repaired(const RangeConfig& range);
  bool is_repaired();
  /// Whether every live server thread and manager holds get_map().
  bool is_map_distributed();
  /// See MapHistory::must_survive(). `next_victim` counts as dead, and a stopped server does not.
  bool must_survive(const RangeConfig& range, const SimulatedServer* next_victim = nullptr);

  VirtualDisk checkpoint_disk;  // Shared by all servers.

 private:
  SimulatedServer& start_server(Host& host, const std::string& address, bool is_spare, bool is_misconfigured = false,
                                uint64_t min_restore_generation = 0);
  Host& add_host() { return network_.get_host(fmt::format("s{}", current_servers_.size())); }
  void store_initial_records();
  void schedule_checkpoints();
  void follow_generation(uint32_t manager_index);

  VirtualNetwork& network_;
  ClusterOptions options_;
  VirtualStore store_;
  MapHistory maps_;
  CheckpointStatus checkpoint_;
  bool is_taking_checkpoint_ = false;
  std::vector<std::string> manager_addresses_;
  std::deque<SimulatedManager> managers_;
  std::vector<SimulatedManager*> current_managers_;
  std::map<std::string, VirtualDisk> data_disks_;              // By host.
  std::map<std::string, VirtualDisk> local_checkpoint_disks_;  // By host.
  std::deque<SimulatedServer> servers_;
  std::map<ServerId, SimulatedServer*> servers_by_id_;
  std::map<std::string, SimulatedServer*> current_servers_;  // By host.
};

}  // namespace chainps::simulation
