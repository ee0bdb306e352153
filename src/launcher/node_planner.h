#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launcher/cluster_record.h"
#include "launcher/port_reservation.h"

namespace chainps {

/// In a local cluster's data directory.
inline constexpr const char* kLogDirectoryName = "logs";

/// Chooses the names and addresses of a local cluster's nodes. Their ports stay reserved while it exists.
class NodePlanner {
 public:
  /// Gives `record` the nodes that its options ask for, and writes it and the cluster file. The managers and etcd keep
  /// their addresses, unless another program has taken one of their ports. Call it while no node runs.
  ClusterFile plan_cluster(const std::filesystem::path& data_directory, ClusterRecord& record);
  LocalNode& add_server(ClusterRecord& record, bool is_spare, const LocalNode& previous_node = {});

 private:
  void choose_etcd_addresses(const std::filesystem::path& data_directory, ClusterFile& cluster);
  bool try_reserve_address(const std::string& address);
  /// Returns `preferred_address` if it is free, and otherwise a new one.
  std::string reserve_address(const std::string& preferred_address = "");

  std::vector<PortReservation> reservations_;
};

[[nodiscard]] uint64_t choose_memory_limit(const LocalClusterOptions& options);
[[nodiscard]] std::filesystem::path get_log_path(const std::filesystem::path& data_directory, const LocalNode& node);
/// Derives the command of `node`. The record holds no path of the data directory, which can therefore be moved.
[[nodiscard]] ProcessSpec make_process_spec(const std::filesystem::path& cluster_file,
                                            const LocalClusterOptions& options, const LocalNode& node);

}  // namespace chainps
