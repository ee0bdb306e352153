#pragma once

#include <filesystem>
#include <thread>

#include "launcher/cluster_record.h"

namespace chainps {

/// Restarts the ended etcd members of the local cluster that this process has launched, while any of its servers runs.
std::jthread supervise_etcd_members(const std::filesystem::path& data_directory, bool is_detached);

/// Restarts a running etcd member of that cluster when its EtcdMemberMonitor says so, as `chainps manager` does.
/// `cluster` must outlive the result.
std::jthread monitor_etcd_members(const std::filesystem::path& data_directory, const ClusterFile& cluster,
                                  bool is_detached);

/// Keeps the supervision from restarting the current process of `node`. Does nothing unless it is an etcd member.
void disable_etcd_restart(const std::filesystem::path& data_directory, const LocalNode& node);

}  // namespace chainps
