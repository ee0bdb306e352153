#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/server_node.h"

namespace chainps {

struct TableSample {
  uint64_t row_count = 0;
  uint64_t allocated_bytes = 0;
};

struct ServerThreadSample {
  ServerHeartbeat heartbeat;
  ServedClientCounters clients;
  CallLatencies call_latencies;
  std::vector<ReportedProgress> workers;
  LatencyHistogram loop_delays;
  LatencyHistogram disk_latencies;
  uint64_t retained_bytes = 0;
  uint64_t staged_bytes = 0;
  uint64_t session_record_count = 0;
  std::map<std::string, TableSample> tables;  // By name.
};

/// Call it on the thread of `node`.
ServerThreadSample sample_server_thread(const ServerNode& node);

/// Returns a server's /metrics page. `threads` is not empty.
std::string format_server_metrics(const std::vector<ServerThreadSample>& threads);

}  // namespace chainps
