#pragma once

#include "cluster/cluster.h"

// Power losses of machines that have data disks.
namespace chainps::simulation {

inline bool is_durable(const Cluster& cluster) { return cluster.get_options().durability == Durability::kDisk; }

inline void cut_power(SimulatedServer& server, Random& random) {
  server.crash(CrashKind::kPowerLoss);
  server.data_disk.lose_power(random);
}

/// The managers and the store keep running.
inline void cut_power_of_servers(Cluster& cluster, Random& random) {
  for (SimulatedServer* server : cluster.list_live_servers()) server->crash(CrashKind::kPowerLoss);
  for (SimulatedServer* server : cluster.list_stopped_servers()) cut_power(*server, random);
}

inline void cut_power(Cluster& cluster, Random& random) {
  cluster.get_store().restart_members();
  cut_power_of_servers(cluster, random);
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index)
    cluster.get_manager(index).crash(CrashKind::kPowerLoss);
}

/// Restarts every stopped server and manager, with free space on its disk.
inline void restore_power(Cluster& cluster) {
  for (SimulatedServer* server : cluster.list_stopped_servers()) {
    cluster.restart_server(*server).data_disk.capacity_bytes = SIZE_MAX;
  }
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    if (!cluster.get_manager(index).is_alive()) cluster.restart_manager(index);
  }
}

}  // namespace chainps::simulation
