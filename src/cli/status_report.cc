#include "cli/status_report.h"

#include "client/blocking_calls.h"

namespace chainps {

StatusReport fetch_status_report(const std::filesystem::path& cluster_file, Duration timeout) {
  StatusReport report{call_manager<StatusResponse>(ClusterFile::read(cluster_file), StatusRequest{}, timeout)};
  if (auto record = ClusterRecord::read(cluster_file.parent_path())) report.local_nodes = std::move(record->nodes);
  return report;
}

std::string_view get_state_name(const ClusterMap& map, const ServerStatus& server) {
  constexpr std::string_view kStateNames[] = {"serving", "spare", "draining", "evicted", "crashed"};
  const ServerRecord* record = map.find_server(server.info.id);
  const bool has_failed = record != nullptr && record->state >= ServerState::kEvicted;
  if (!server.is_reachable && !has_failed) return "unreachable";
  return record != nullptr ? kStateNames[to_underlying(record->state)] : "starting";
}

uint64_t count_rows(const ServerStatus& server) {
  uint64_t row_count = 0;
  for (const ReplicaReport& replica : server.replicas) row_count += replica.row_count;
  return row_count;
}

}  // namespace chainps
