#pragma once

#include <filesystem>
#include <thread>

#include "launcher/cluster_record.h"

namespace chainps {

/// Does for a local cluster what `chainps manager` does: restarts an etcd member that has ended, while any server runs,
/// or whose EtcdMemberMonitor says so. It acts only in the launcher or, once that has been killed, in one manager.
std::jthread supervise_etcd_members(const std::filesystem::path& data_directory, bool is_detached);

/// Keeps the supervision from restarting the current process of `node`. Does nothing unless it is an etcd member.
void disable_etcd_restart(const std::filesystem::path& data_directory, const LocalNode& node);

}  // namespace chainps
