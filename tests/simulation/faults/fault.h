#pragma once

#include <string_view>
#include <vector>

#include "simulation.h"

namespace chainps::simulation {

/// What a fault needs to choose its target and its duration. Its constructor draws the seed's share of the swarm
/// options.
class FaultContext {
 public:
  explicit FaultContext(Simulation& simulation);

  /// Makes the next faults prefer `host`, which has just sent or received a critical frame. May be null.
  void set_focus_host(const Host* host) { focus_host_ = host; }
  /// The range on which the faults of this seed concentrate.
  [[nodiscard]] const RangeConfig& get_focus_range() const { return cluster.get_map().ranges.front(); }

  SimulatedServer& draw_server();
  /// Returns null if no worker is alive.
  Worker* draw_worker();
  /// Returns a server, a manager or a worker.
  VirtualProcess& draw_process();
  Duration draw_fault_duration();
  RecoveryCause draw_recovery_cause() {
    return random.draw_choice({RecoveryCause::kRollback, RecoveryCause::kRestart});
  }

  /// Runs `task` after a random duration, unless the faults end first.
  void schedule_undo(Task task);
  void add_temporary_rule(NetworkRule rule);
  /// Does nothing and returns false if the crash would exceed what the cluster must tolerate, except in a few seeds.
  bool try_crash_server(SimulatedServer& server);
  /// Pauses or isolates `server`, and returns the task that undoes that.
  Task silence_server(SimulatedServer& server);
  /// Restores the map alone. A table or an owner number survives the loss of its record only once a server has it.
  void restore_map(const std::string& map_record);
  /// Records that the files on `disk` become old or disappear. Does nothing and returns false if a range may need them
  /// and other lost files, because every reachable copy of a push could then be rolled back.
  bool try_lose_disk(const VirtualDisk& disk);
  void cancel_undo_tasks() { is_active_ = false; }

  Simulation& simulation;
  Cluster& cluster;
  Random& random;
  std::vector<VirtualStore::Records> store_snapshots{{}};
  std::map<std::string, std::vector<VirtualDisk::Image>> disk_images;  // By host.

 private:
  const Host* focus_host_ = nullptr;
  std::vector<ServerId> lost_disk_users_;
  uint32_t power_loss_percent_;
  bool allows_data_loss_;
  bool is_active_ = true;
};

struct Fault {
  std::string_view name;
  uint32_t weight = 0;
  /// May advance time, to combine several steps.
  void (*inject)(FaultContext& context) = nullptr;
};

// One source file each.
std::vector<Fault> list_server_faults();
std::vector<Fault> list_process_faults();
std::vector<Fault> list_disk_faults();
std::vector<Fault> list_checkpoint_faults();
std::vector<Fault> list_network_faults();
std::vector<Fault> list_address_faults();
std::vector<Fault> list_worker_faults();
std::vector<Fault> list_control_plane_faults();
std::vector<Fault> list_resize_faults();
std::vector<Fault> list_stop_faults();

}  // namespace chainps::simulation
