#pragma once

#include <string>
#include <vector>

#include "chain/client_registry.h"

namespace chainps {

struct ServerThreadSample {
  ServerHeartbeat heartbeat;
  ServedClientCounters clients;
};

/// Returns a server's /metrics page. `threads` is not empty.
std::string format_server_metrics(const std::vector<ServerThreadSample>& threads);

}  // namespace chainps
