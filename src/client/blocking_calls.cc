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

// A manager learns of a new cluster's first map only from a later heartbeat or read of etcd.
StatusResponse fetch_status(const ClusterFile& cluster, Duration timeout) {
  constexpr Duration kOtherManagersTimeout = 1s;
  auto best_response = call_manager<StatusResponse>(cluster, StatusRequest{}, timeout);
  const auto has_map = [&] { return best_response.map.version != kNoMapVersion; };
  if (has_map()) return best_response;

  EventLoop loop(cluster.read_credentials());
  std::deque<ManagerCaller> managers;
  size_t response_count = 0;
  const auto handle_response = [&](StatusResponse response) {
    ++response_count;
    // A manager that has missed a restore still has the map of the replaced cluster.
    const auto get_rank = [](const StatusResponse& status) {
      return std::tuple(status.map.origin.restore_generation, status.map.version, status.store_status.is_ok());
    };
    if (response.status.is_ok() && get_rank(response) > get_rank(best_response)) best_response = std::move(response);
  };
  for (const std::string& address : cluster.managers) {
    managers.emplace_back(loop, std::vector{address})
        .start_call<StatusResponse>(StatusRequest{.requires_store = true}, handle_response);
  }
  const TimePoint deadline = loop.get_time() + std::min(timeout, kOtherManagersTimeout);
  while (!has_map() && response_count < managers.size() && loop.get_time() < deadline) {
    loop.run_iteration(deadline - loop.get_time());
  }
  return best_response;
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
