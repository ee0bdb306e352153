#include "launcher/readiness.h"

#include <fstream>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "client/blocking_calls.h"
#include "etcd/membership.h"
#include "os/polling.h"
#include "wire/admin_messages.h"

namespace chainps {
namespace {

constexpr Duration kStartTimeout = 120s;
constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kPollInterval = 20ms;

void check_running(const LocalNode& node) {
  if (is_running(node.process)) return;
  std::ifstream log(node.spec.log_file);
  std::string last_line = "no output";
  for (std::string line; std::getline(log, line);) last_line = line;
  throw_error(StatusCode::kUnavailable, "{} exited during start-up; '{}' ends with: {}", node.name,
              node.spec.log_file.string(), last_line);
}

Status check_etcd_voters(const ClusterFile& cluster) try {
  const auto members = EtcdMembership(cluster, cluster.etcd_peers.size() - 1).list_members();
  const size_t voter_count = std::ranges::count(members, false, &EtcdMembership::Member::is_learner);
  if (voter_count >= cluster.etcd_peers.size()) return {};
  return make_status(StatusCode::kUnavailable, "only {} etcd members vote", voter_count);
} catch (const Error& error) {
  return error.get_status();
}

Status check_serving(const ClusterFile& cluster, ptrdiff_t server_count) {
  if (Status status = check_etcd_voters(cluster); !status.is_ok()) return status;
  StatusResponse response;
  try {
    response = fetch_status(cluster, kStatusTimeout);
  } catch (const Error& error) {
    return error.get_status();
  }
  if (!response.store_status.is_ok()) return response.store_status;
  // A server of the previous run may still be available in the map.
  const auto has_returned = [&](const ServerStatus& server) {
    return server.is_reachable && response.map.is_available(server.info.id);
  };
  if (const RangeConfig* range = find_element(response.map.ranges, true, &RangeConfig::is_lost);
      range != nullptr && std::ranges::count_if(response.servers, has_returned) >= server_count) {
    throw_error(StatusCode::kDataLoss, "the servers' files lack range {}", to_underlying(range->id));
  }
  const auto ready_count = std::ranges::count_if(response.servers, [&](const ServerStatus& server) {
    return response.map.find_server(server.info.id) != nullptr && server.map_version >= response.map.version;
  });
  if (response.has_healthy_ranges && ready_count >= server_count) return {};
  return make_status(StatusCode::kUnavailable, "{} of {} servers have the map, and {} ranges are stalled", ready_count,
                     server_count, response.stalled_ranges.size());
}

void wait_for_success(const std::vector<LocalNode>& nodes, const std::function<Status()>& check) {
  Status status;
  const auto is_successful = [&] {
    status = check();
    std::ranges::for_each(nodes, check_running);
    return status.is_ok();
  };
  if (poll_until(is_successful, kStartTimeout, kPollInterval)) return;
  throw_error(StatusCode::kTimeout, "the cluster did not start within {} s: {}", kStartTimeout / 1s, status.message);
}

}  // namespace

void wait_for_etcd(const ClusterFile& cluster, const std::vector<LocalNode>& nodes) {
  std::vector<LocalNode> members = nodes;
  std::erase_if(members, [](const LocalNode& node) { return node.role != NodeRole::kEtcd; });
  wait_for_success(members, [&] { return check_etcd_voters(cluster); });
}

void wait_for_all_managers(const ClusterFile& cluster) {
  constexpr Duration kCatchUpTimeout = 10s;
  ClusterFile one_manager = cluster;
  const auto reports_health = [&](const std::string& address) {
    one_manager.managers = {address};
    try {
      return fetch_status(one_manager, kStatusTimeout).is_healthy;
    } catch (const Error&) {
      return false;
    }
  };
  poll_until([&] { return std::ranges::all_of(cluster.managers, reports_health); }, kCatchUpTimeout, kPollInterval);
}

void wait_until_serving(const ClusterFile& cluster, const std::vector<LocalNode>& nodes) {
  const auto server_count = std::ranges::count(nodes, NodeRole::kServer, &LocalNode::role);
  wait_for_success(nodes, [&] { return check_serving(cluster, server_count); });
}

}  // namespace chainps
