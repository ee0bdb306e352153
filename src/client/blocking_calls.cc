#include "client/blocking_calls.h"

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

StatusResponse fetch_status(const ClusterFile& cluster, Duration timeout) {
  constexpr Duration kOtherManagersTimeout = 1s;
  auto response = call_manager<StatusResponse>(cluster, StatusRequest{}, timeout);
  if (response.map.version != kNoMapVersion || response.store_status.code != StatusCode::kUnavailable) return response;
  try {
    return call_manager<StatusResponse>(cluster, StatusRequest{.requires_store = true},
                                        std::min(timeout, kOtherManagersTimeout));
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kTimeout) throw;
    return response;
  }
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
