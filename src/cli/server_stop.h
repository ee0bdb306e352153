#pragma once

#include <optional>

#include "base/time.h"
#include "cli/termination.h"
#include "server/server_process.h"

namespace chainps {

/// Waits until `process` is asked to stop, and returns once it can exit without taking the last copy of a range with
/// it: it has handed its replicas to other servers, or has written them to its data directory.
/// `drain_timeout` limits the total time of the drain: 0 means no limit, and std::nullopt selects the default.
void stop_server_on_signal(ServerProcess& process, const ClusterFile& cluster, const TerminationSignals& signals,
                           std::optional<Duration> drain_timeout);

}  // namespace chainps
