#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launcher/cluster_record.h"
#include "launcher/port_reservation.h"

namespace chainps {

/// In a local cluster's data directory.
inline constexpr const char* kLogDirectoryName = "logs";

/// Changes the limit of all servers of `record`, from their next start.
void set_memory_limit(ClusterRecord& record, uint64_t limit_bytes);

/// Chooses the names, addresses and commands of a local cluster's nodes. Their ports stay reserved while it exists.
class NodePlanner {
 public:
  explicit NodePlanner(std::filesystem::path data_directory) : data_directory_(std::move(data_directory)) {}

  /// Writes the cluster file and the credentials of a new cluster, and returns its nodes.
  std::vector<LocalNode> plan_cluster(const LocalClusterOptions& options);
  LocalNode plan_server(const LocalClusterOptions& options, size_t server_index, bool is_spare);
  /// Reserves a port that an earlier planner chose.
  void reserve_port(uint16_t port) { reservations_.emplace_back(port); }
  /// Adds every port that this planner has reserved to `record`.
  void record_ports(ClusterRecord& record) const {
    for (const PortReservation& reservation : reservations_) record.ports.insert(reservation.get_port());
  }

 private:
  LocalNode plan_manager(const LocalClusterOptions& options, size_t manager_index);
  [[nodiscard]] LocalNode make_node(NodeRole role, const std::string& name, const std::string& address,
                                    std::vector<std::string> command) const;
  std::string reserve_address() { return reservations_.emplace_back().get_address(); }

  std::filesystem::path data_directory_;
  std::vector<PortReservation> reservations_;
};

}  // namespace chainps
