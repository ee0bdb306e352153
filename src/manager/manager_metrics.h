#pragma once

#include <string>

#include "wire/admin_messages.h"

namespace chainps {

/// Returns a manager's /metrics page.
std::string format_manager_metrics(const StatusResponse& status);
/// Lists the servers' metrics addresses in the format of Prometheus's HTTP service discovery.
std::string format_scrape_targets(const StatusResponse& status);

}  // namespace chainps
