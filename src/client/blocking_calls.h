#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "net/cluster_file.h"
#include "net/event_loop.h"
#include "session/manager_caller.h"
#include "session/replica_verifier.h"
#include "wire/admin_messages.h"

// Calls for tools that have no session. Each runs its own event loop on the calling thread, and throws Error.
namespace chainps {

/// Runs `loop` until `is_done` returns true. After `timeout` it throws kTimeout, with the last failure of `managers`.
void run_loop_until(EventLoop& loop, const ManagerCaller& managers, Duration timeout,
                    const std::function<bool()>& is_done);

/// Sends `request` to any manager. Throws the response's status unless that is kOk.
template <class Response, class Request>
Response call_manager(const ClusterFile& cluster, const Request& request, Duration timeout) {
  EventLoop loop(cluster.read_credentials());
  ManagerCaller managers(loop, cluster.managers);
  Response result;
  bool is_done = false;
  managers.start_call<Response>(request, [&](Response response) {
    result = std::move(response);
    is_done = true;
  });
  run_loop_until(loop, managers, timeout, [&] { return is_done; });
  throw_if_error(result.status);
  return result;
}

/// Prefers a manager that has a map, and then one that has read etcd.
StatusResponse fetch_status(const ClusterFile& cluster, Duration timeout);

/// Asks every manager, so that an operator never sees a map older than one that a reachable manager has reported.
StatusResponse fetch_newest_status(const ClusterFile& cluster, Duration timeout);

/// Compares the members of every range. Throws kTimeout if it makes no progress for `timeout`.
std::vector<RangeVerification> verify_replicas(const ClusterFile& cluster, Duration timeout);

}  // namespace chainps
