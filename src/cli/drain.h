#pragma once

#include <functional>

#include "net/cluster_file.h"
#include "wire/admin_messages.h"

// Both functions throw kTimeout once neither the map nor a copy has advanced for `timeout`.
namespace chainps {

/// Polls the cluster's status until `is_done` accepts it. `goal` completes the error message "waiting for ...".
void wait_for_moves(const ClusterFile& cluster, Duration timeout, std::string_view goal,
                    const std::function<bool(const StatusResponse&)>& is_done);

/// Returns when the servers of `request` hold nothing. Throws if the drain is refused, or becomes impossible.
void drain_servers(const ClusterFile& cluster, const ServerActionRequest& request, Duration timeout);

}  // namespace chainps
