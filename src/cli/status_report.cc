#include "cli/status_report.h"

#include "client/blocking_calls.h"

namespace chainps {

StatusReport fetch_status_report(const std::filesystem::path& cluster_file, Duration timeout) {
  StatusReport report{fetch_status(ClusterFile::read(cluster_file), timeout), absolute(cluster_file)};
  if (auto record = ClusterRecord::read(cluster_file.parent_path())) report.local_nodes = std::move(record->nodes);
  return report;
}

uint64_t count_rows(const ServerStatus& server) {
  uint64_t row_count = 0;
  for (const ReplicaReport& replica : server.replicas) row_count += replica.row_count;
  return row_count;
}

}  // namespace chainps
