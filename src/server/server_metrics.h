#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <array>
#include <map>
#include <string>
#include <vector>

#include "node/server_node.h"

namespace chainps {

/// The fields of RowDiscardCounts.
using DiscardCounts = std::array<uint64_t, 5>;

struct TableSample {
  std::string name;
  uint64_t row_count = 0;
  uint64_t allocated_bytes = 0;
  DiscardCounts discard_counts{};
};

struct ServerThreadSample {
  ServerHeartbeat heartbeat;
  ServedClientCounters clients;
  ReportTotals report_totals;
  std::vector<ReceivedReport> workers;
  LatencyHistogram loop_delays;
  LatencyHistogram disk_latencies;
  uint64_t retained_bytes = 0;
  uint64_t staged_bytes = 0;
  uint64_t session_record_count = 0;
  boost::unordered_flat_map<TableId, TableSample> tables;
  size_t sampled_replica_count = 0;  // The replicas of `heartbeat` that the totals include.

  [[nodiscard]] bool is_complete() const { return sampled_replica_count == heartbeat.replicas.size(); }
};

// Call these on the thread of `node`, the second in further loop iterations until the sample is complete. Visiting
// every table of every range at once could take longer than the failure timeout.
ServerThreadSample start_thread_sample(const ServerNode& node);
void extend_thread_sample(const ServerNode& node, ServerThreadSample& sample);

/// Turns the discard counts of the present replicas into counters, which do not fall when a replica leaves.
class DiscardCounters {
 public:
  /// Replaces the counts in the complete `sample` of one thread.
  void convert_sample(ServerThreadSample& sample);

 private:
  struct TableCounters {
    DiscardCounts last_counts{};
    DiscardCounts totals{};
  };

  std::map<TableId, TableCounters> tables_;
};

/// Returns a server's /metrics page. `threads` is not empty.
/// Anybody can read the page. So unless `shows_training`, it has no name that a worker chose and no value from the
/// training, and one sample covers all tables.
std::string format_server_metrics(std::vector<ServerThreadSample> threads, uint64_t reserved_disk_bytes,
                                  bool shows_training);

}  // namespace chainps
