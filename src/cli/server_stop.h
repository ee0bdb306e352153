#pragma once

#include "base/time.h"
#include "cli/termination.h"
#include "server/server_process.h"

namespace chainps {

/// The time between SIGTERM and SIGKILL that Kubernetes and Slurm allow by default.
inline constexpr Duration kDefaultGracePeriod = 30s;
inline constexpr Duration kUnlimitedGracePeriod = 0s;
/// The end of the grace period, in which a server no longer drains: it completes its save and waits for the managers.
inline constexpr Duration kStopReserve = 8s;

/// Waits until `process` is asked to stop, and returns once it can exit without taking the last copy of a range with
/// it: it has handed its replicas to other servers, or has written them to its data directory.
void stop_server_on_signal(ServerProcess& process, const ClusterFile& cluster, const TerminationSignals& signals,
                           Duration grace_period);

}  // namespace chainps
