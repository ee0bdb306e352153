#include "cli/status_report.h"

#include "client/blocking_calls.h"

namespace chainps {

StatusReport fetch_status_report(const std::filesystem::path& cluster_file, Duration timeout) {
  StatusReport report{fetch_newest_status(ClusterFile::read(cluster_file), timeout), absolute(cluster_file)};
  if (auto record = ClusterRecord::read(cluster_file.parent_path())) report.local_nodes = std::move(record->nodes);
  return report;
}

uint64_t count_rows(const ServerStatus& server) {
  uint64_t row_count = 0;
  for (const ReplicaReport& replica : server.replicas) row_count += replica.row_count;
  return row_count;
}

bool has_current_snapshots(const StatusResponse& status, const RangeConfig& range) {
  return range.members.size() > 1 && std::ranges::all_of(range.members, [&](ServerId member) {
           const ServerStatus* server =
               find_element(status.servers, member, [](const ServerStatus& entry) { return entry.info.id; });
           const ReplicaReport* report = find_element(server->replicas, range.id, &ReplicaReport::range);
           return report != nullptr && report->snapshot_epoch == range.epoch;
         });
}

}  // namespace chainps
