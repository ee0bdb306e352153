#pragma once

#include "membership/manager_settings.h"
#include "membership/progress_monitor.h"
#include "membership/server_view.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Returns a StatusResponse without `call_id` and `store_status`.
StatusResponse describe_cluster(const ClusterMap& map, const ServerViews& servers, const ProgressMonitor& progress,
                                const ManagerSettings& settings, TimePoint now);

/// After a restart in which too few disks have returned to prove the map current, returns what an operator can do.
/// Returns an empty string if no server is heard, because the manager may then be cut off.
std::string describe_wait_for_disks(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                    TimePoint now);

}  // namespace chainps
