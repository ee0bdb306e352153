#pragma once

#include "membership/detection/progress_monitor.h"
#include "membership/detection/server_view.h"
#include "membership/manager_settings.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Returns a StatusResponse without `call_id` and `store_status`.
StatusResponse describe_cluster(const ClusterMap& map, const ServerViews& servers, const ProgressMonitor& progress,
                                const ManagerSettings& settings, TimePoint now);

/// Returns the command with which an operator gives up the data of `servers`.
std::string format_removal_command(const std::vector<ServerId>& servers);

/// Whether a range awaits a later checkpoint than that of `checkpoint_map_version`, and no repair would disturb it.
bool needs_checkpoint(const ClusterMap& map, MapVersion checkpoint_map_version);

}  // namespace chainps
