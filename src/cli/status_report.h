#pragma once

#include <nlohmann/json.hpp>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "launcher/cluster_record.h"
#include "manager/status_summary.h"

namespace chainps {

/// What `chainps status` shows.
struct StatusReport {
  StatusResponse response;
  std::filesystem::path cluster_file;
  std::vector<LocalNode> local_nodes;  // Empty unless the cluster file is in a local cluster's data directory.
};

StatusReport fetch_status_report(const std::filesystem::path& cluster_file, Duration timeout);

uint64_t count_rows(const ServerStatus& server);

/// `additions` is an object.
std::string format_status_json(const StatusReport& report, const nlohmann::ordered_json& additions);
std::string format_status_text(const StatusReport& report);

/// Whether several members of `range` have snapshots of its current epoch, from which a rebuild can start.
bool has_current_snapshots(const StatusResponse& status, const RangeConfig& range);

}  // namespace chainps
