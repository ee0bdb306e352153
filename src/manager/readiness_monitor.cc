#include "manager/readiness_monitor.h"

#include <deque>

#include "base/containers.h"
#include "base/error.h"
#include "client/blocking_calls.h"
#include "os/polling.h"

namespace chainps {
namespace {

constexpr Duration kUnreadyPollInterval = 200ms;
constexpr Duration kReadyPollInterval = 1s;
constexpr Duration kPeerStatusTimeout = 1s;

ClusterFile select_own_member(ClusterFile cluster, size_t manager_index) {
  if (manager_index < cluster.etcd_peers.size()) cluster.etcd_endpoints = {cluster.etcd_endpoints[manager_index]};
  return cluster;
}

}  // namespace

ReadinessMonitor::ReadinessMonitor(ClusterFile cluster, size_t manager_index, StatusQuery query_status,
                                   std::function<void()> on_ready)
    : cluster_(std::move(cluster)),
      manager_index_(manager_index),
      query_status_(std::move(query_status)),
      on_ready_(std::move(on_ready)),
      etcd_(select_own_member(cluster_, manager_index)) {
  thread_ = start_polling_thread("check the readiness", std::bind_front(&ReadinessMonitor::update_readiness, this),
                                 kUnreadyPollInterval);
}

Status ReadinessMonitor::get_readiness() const {
  const std::scoped_lock lock(mutex_);
  return readiness_;
}

void ReadinessMonitor::update_readiness(const std::stop_token& stop_token) {
  const bool was_ready = get_readiness().is_ok();
  Status readiness;
  try {
    if (!etcd_.is_term_confirmed())
      throw_error(StatusCode::kUnavailable, "the managers have not confirmed etcd's term");
    if (!was_ready) check_connections();  // Later, a missing connection is that of the manager that restarts next.
  } catch (const Error& error) {
    readiness = error.get_status();
  }
  {
    const std::scoped_lock lock(mutex_);
    readiness_ = readiness;
  }
  if (!readiness.is_ok()) return;
  if (!was_ready && on_ready_) on_ready_();
  sleep_unless_stopped(stop_token, kReadyPollInterval);
}

// A manager that does not answer may be down, and must not keep the others from becoming ready.
void ReadinessMonitor::check_connections() const {
  EventLoop loop(cluster_.read_credentials());
  std::deque<ManagerCaller> callers;
  std::map<size_t, std::vector<std::string>> silent_endpoints;  // By manager index.
  for (size_t index = 0; index < cluster_.managers.size(); ++index) {
    if (index == manager_index_) continue;
    callers.emplace_back(loop, std::vector{cluster_.managers[index]})
        .start_call<StatusResponse>(StatusRequest{}, [&, index](StatusResponse response) {
          if (response.status.is_ok()) silent_endpoints[index] = std::move(response.silent_etcd_endpoints);
        });
  }
  const TimePoint deadline = loop.get_time() + kPeerStatusTimeout;
  while (silent_endpoints.size() < callers.size() && loop.get_time() < deadline)
    loop.run_iteration(deadline - loop.get_time());

  const StatusResponse status = query_status_();
  // A manager that is too old for the map is never ready, so a rollback after a finalization stops at the first one.
  const StatusCode store_code = status.store_status.code;
  if (status.map.version == kNoMapVersion &&
      (store_code == StatusCode::kUnavailable || store_code == StatusCode::kInvalidArgument))
    throw Error(status.store_status);
  const std::vector<std::string>& own_silent_endpoints = status.silent_etcd_endpoints;
  for (const auto& [index, endpoints] : silent_endpoints) {
    if (manager_index_ < cluster_.etcd_peers.size() &&
        contains_value(endpoints, cluster_.etcd_endpoints[manager_index_]))
      throw_error(StatusCode::kUnavailable, "manager {} does not reach this manager's etcd member", index);
    for (const std::string& endpoint : own_silent_endpoints) {
      if (!contains_value(endpoints, endpoint))
        throw_error(StatusCode::kUnavailable, "manager {} reaches etcd at {}, but this one does not", index, endpoint);
    }
  }
}

}  // namespace chainps
