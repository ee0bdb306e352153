#include "client/blocking_calls.h"

#include <deque>
#include <tuple>

#include "base/error.h"

namespace chainps {

void run_loop_until(EventLoop& loop, const ManagerCaller& managers, Duration timeout,
                    const std::function<bool()>& is_done) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  while (!is_done()) {
    const Duration remaining = timeout - (std::chrono::steady_clock::now() - start_time);
    if (remaining <= Duration{}) {
      throw_error(StatusCode::kTimeout, "the cluster did not answer within {} s{}", to_seconds(timeout),
                  managers.describe_last_failure());
    }
    loop.run_iteration(remaining);
  }
}

namespace {

bool has_map(const StatusResponse& status) { return status.map.version != kNoMapVersion; }

/// Asks every manager, and returns the newest of their responses and `best_response`. `is_sufficient` ends the wait for
/// the others early. It receives the best response so far, and whether every manager has answered or failed once.
StatusResponse select_newest_status(const ClusterFile& cluster, StatusResponse best_response, Duration timeout,
                                    const std::function<bool(const StatusResponse&, bool)>& is_sufficient) {
  // A manager that has missed a restore still has the map of the replaced cluster.
  const auto get_rank = [](const StatusResponse& status) {
    return std::tuple(status.map.origin.restore_generation, status.map.version, status.store_status.is_ok());
  };
  EventLoop loop(cluster.read_credentials());
  std::deque<ManagerCaller> managers;
  size_t response_count = 0;
  const auto handle_response = [&](StatusResponse response) {
    ++response_count;
    if (response.status.is_ok() && get_rank(response) > get_rank(best_response)) best_response = std::move(response);
  };
  for (const std::string& address : cluster.managers) {
    managers.emplace_back(loop, std::vector{address})
        .start_call<StatusResponse>(StatusRequest{.requires_store = true}, handle_response);
  }
  const auto has_failed = [](const ManagerCaller& manager) { return !manager.describe_last_failure().empty(); };
  const TimePoint deadline = loop.get_time() + timeout;
  while (
      response_count < managers.size() && loop.get_time() < deadline &&
      !is_sufficient(best_response, response_count + std::ranges::count_if(managers, has_failed) == managers.size())) {
    loop.run_iteration(deadline - loop.get_time());
  }
  return best_response;
}

}  // namespace

// A manager learns of a new cluster's first map only from a later heartbeat or read of etcd.
StatusResponse fetch_status(const ClusterFile& cluster, Duration timeout) {
  constexpr Duration kOtherManagersTimeout = 1s;
  auto response = call_manager<StatusResponse>(cluster, StatusRequest{}, timeout);
  if (has_map(response)) return response;
  return select_newest_status(cluster, std::move(response), std::min(timeout, kOtherManagersTimeout),
                              [](const StatusResponse& status, bool /*has_asked_all*/) { return has_map(status); });
}

// A manager that is cut off from etcd may be many maps behind, so then the slower ones get the whole timeout.
StatusResponse fetch_newest_status(const ClusterFile& cluster, Duration timeout) {
  constexpr Duration kOtherManagersTimeout = 2s;
  return select_newest_status(cluster, call_manager<StatusResponse>(cluster, StatusRequest{}, timeout),
                              std::min(timeout, kOtherManagersTimeout),
                              [](const StatusResponse& status, bool has_asked_all) {
                                return has_asked_all && has_map(status) && status.store_status.is_ok();
                              });
}

std::vector<RangeVerification> verify_replicas(const ClusterFile& cluster, Duration timeout) {
  EventLoop loop(cluster.read_credentials());
  std::optional<Status> outcome;
  std::vector<RangeVerification> ranges;
  ReplicaVerifier verifier(loop, cluster.managers, [&](const Status& status, const auto& results) {
    outcome = status;
    ranges = results;
  });
  while (!outcome) {
    run_loop_until(loop, verifier.get_managers(), timeout, [&, digest_count = verifier.get_digest_count()] {
      return outcome || verifier.get_digest_count() > digest_count;
    });
  }
  throw_if_error(*outcome);
  return ranges;
}

}  // namespace chainps
