#include "launcher/readiness.h"

#include <fstream>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "client/blocking_calls.h"
#include "etcd/membership.h"
#include "manager/checkpoint_records.h"
#include "manager/etcd_records.h"
#include "os/polling.h"
#include "wire/admin_messages.h"

namespace chainps {
namespace {

constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kPollInterval = 20ms;
/// Per server, and far more than an idle one reads.
constexpr uint64_t kMinProgressBytes = 8 * kMiB;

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

/// Returns the bytes that the servers have read from files, which excludes their sockets.
uint64_t count_file_read_bytes(const std::vector<LocalNode>& nodes) {
  uint64_t total_bytes = 0;
  for (const LocalNode& node : nodes) {
    if (node.role != NodeRole::kServer) continue;
    std::string first_key;  // "rchar:"
    uint64_t byte_count = 0;
    std::ifstream(fmt::format("/proc/{}/io", node.process.pid)) >> first_key >> byte_count;
    total_bytes += byte_count;
  }
  return total_bytes;
}

/// Raises `peak_allocated_bytes` to the memory of all servers' rows.
Status check_serving(const ClusterFile& cluster, ptrdiff_t server_count, uint64_t& peak_allocated_bytes) {
  if (Status status = check_etcd_voters(cluster); !status.is_ok()) return status;
  StatusResponse response;
  try {
    response = fetch_status(cluster, kStatusTimeout);
  } catch (const Error& error) {
    return error.get_status();
  }
  uint64_t allocated_bytes = 0;
  for (const ServerStatus& server : response.servers)
    allocated_bytes += server.is_reachable ? server.allocated_bytes : 0;
  peak_allocated_bytes = std::max(peak_allocated_bytes, allocated_bytes);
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
  if (ready_count >= server_count && response.stalled_ranges.empty())
    return {StatusCode::kUnavailable, "some ranges lack replicas, as when --memory-limit is too low for them"};
  return make_status(
      StatusCode::kUnavailable, "{} of {} servers have the map, and {} ranges are stalled{}", ready_count, server_count,
      response.stalled_ranges.size(),
      response.stalled_ranges.empty() ? "" : ", the first with: " + response.stalled_ranges.front().reason);
}

/// Fails after a `timeout` during which the result of `get_progress` has not changed.
void wait_for_success(const std::vector<LocalNode>& nodes, const std::function<Status()>& check, Duration timeout,
                      const std::function<uint64_t()>& get_progress) {
  Status status;
  const auto is_successful = [&] {
    status = check();
    std::ranges::for_each(nodes, check_running);
    return status.is_ok();
  };
  for (uint64_t progress = get_progress(); !poll_until(is_successful, timeout, kPollInterval);) {
    const uint64_t previous_progress = std::exchange(progress, get_progress());
    if (progress != previous_progress) continue;
    throw_error(StatusCode::kTimeout, "the cluster did not start, and made no progress for {} s: {}", timeout / 1s,
                status.message);
  }
}

}  // namespace

void wait_for_etcd(const ClusterFile& cluster, const std::vector<LocalNode>& nodes) {
  std::vector<LocalNode> members = nodes;
  std::erase_if(members, [](const LocalNode& node) { return node.role != NodeRole::kEtcd; });
  wait_for_success(members, [&] { return check_etcd_voters(cluster); }, kStartTimeout, [] { return uint64_t{0}; });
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

std::optional<std::string> find_interrupted_restore(const ClusterFile& cluster) {
  constexpr Duration kRestoreStallTimeout = 10s;
  EtcdClient etcd(cluster, kStartTimeout);
  const auto is_finished = [&] { return read_record<OwnerNumber>(etcd, kOwnersKey) != kOwnerDuringRestore; };
  uint64_t peak_allocated_bytes = 0;
  while (!poll_until(is_finished, kRestoreStallTimeout, kPollInterval)) {
    uint64_t allocated_bytes = 0;
    for (const ServerStatus& server : fetch_status(cluster, kStartTimeout).servers)
      allocated_bytes += server.allocated_bytes;
    if (allocated_bytes < peak_allocated_bytes + kMinProgressBytes)
      return read_record<CheckpointHistory>(etcd, CheckpointHistory::kKey).latest_directory;
    peak_allocated_bytes = allocated_bytes;
  }
  return std::nullopt;
}

void wait_until_serving(const ClusterFile& cluster, const std::vector<LocalNode>& nodes, Duration stall_timeout) {
  const auto server_count = std::ranges::count(nodes, NodeRole::kServer, &LocalNode::role);
  uint64_t peak_allocated_bytes = 0;
  wait_for_success(
      nodes, [&] { return check_serving(cluster, server_count, peak_allocated_bytes); }, stall_timeout,
      [&] { return (count_file_read_bytes(nodes) + peak_allocated_bytes) / (kMinProgressBytes * server_count); });
}

}  // namespace chainps
