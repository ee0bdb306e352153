#pragma once

#include <functional>

#include "net/cluster_file.h"
#include "wire/admin_messages.h"

namespace chainps {

/// The functions below throw kTimeout after either.
struct DrainTimeouts {
  Duration manager_call{};
  Duration progress = manager_call;  // In which neither the map nor a copy has advanced.
};

/// Returns the draining servers that may be alive, and may have the last copy of a checkpoint's file.
std::vector<ServerId> list_unreleased_servers(const StatusResponse& status);
/// Returns an empty string unless the handover of checkpoints to the remaining servers fails.
std::string describe_handover(const StatusResponse& status);

/// Polls the cluster's status until `is_done` accepts it. `goal` completes the error message "waiting for ...".
void wait_for_moves(const ClusterFile& cluster, DrainTimeouts timeouts, std::string_view goal,
                    const std::function<bool(const StatusResponse&)>& is_done);

/// Returns when the servers of `request` hold no replica, and no last copy of a checkpoint's file. Throws if the drain
/// is refused, or becomes impossible. `check_status` is called with each status that is polled until then, and may
/// throw to end the wait.
void drain_servers(
    const ClusterFile& cluster, const ServerActionRequest& request, DrainTimeouts timeouts,
    const std::function<void(const StatusResponse&)>& check_status = [](const StatusResponse&) {});

}  // namespace chainps
