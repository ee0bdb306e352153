#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "launcher/cluster_record.h"
#include "wire/admin_messages.h"

namespace chainps {

/// What `chainps status` shows.
struct StatusReport {
  StatusResponse response;
  std::vector<LocalNode> local_nodes;  // Empty unless the cluster file is in a local cluster's data directory.
};

StatusReport fetch_status_report(const std::filesystem::path& cluster_file, Duration timeout);

/// A server's state in the map, or "unreachable" or "starting" where the map has yet to catch up.
std::string_view get_state_name(const ClusterMap& map, const ServerStatus& server);
uint64_t count_rows(const ServerStatus& server);

std::string format_status_json(const StatusReport& report);
std::string format_status_text(const StatusReport& report);

}  // namespace chainps
