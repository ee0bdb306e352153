#include "launcher/readiness.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "client/blocking_calls.h"
#include "etcd/membership.h"
#include "launcher/node_planner.h"
#include "os/polling.h"
#include "wire/admin_messages.h"

namespace chainps {
namespace {

constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kPollInterval = 20ms;
/// After this time without progress, the user learns what the start waits for.
constexpr Duration kStallReportDelay = 15s;
constexpr Duration kMissingFilesTimeout = 20s;
/// Per server, and far more than an idle one reads.
constexpr uint64_t kMinProgressBytes = 8 * kMiB;

uint64_t count_server_read_bytes(const std::vector<LocalNode>& nodes) {
  uint64_t total_bytes = 0;
  for (const LocalNode& node : nodes)
    total_bytes += node.role == NodeRole::kServer ? count_file_read_bytes(node.process) : 0;
  return total_bytes;
}

Status check_serving(const StatusResponse& response, const std::vector<LocalNode>& nodes) {
  if (!response.store_status.is_ok()) return response.store_status;
  if (response.restore && response.restore->has_failed)
    throw_error(StatusCode::kDataLoss, "the restore has failed: {}", response.restore->problem);
  // A server of the previous run may still be available in the map.
  const auto is_missing = [&](const LocalNode& node) {
    return node.role == NodeRole::kServer && std::ranges::none_of(response.servers, [&](const ServerStatus& server) {
             return server.info.name == node.name && std::cmp_equal(server.info.pid, node.process.pid) &&
                    response.map.find_server(server.info.id) != nullptr && server.map_version >= response.map.version;
           });
  };
  if (const auto node = std::ranges::find_if(nodes, is_missing); node != nodes.end())
    return make_status(StatusCode::kUnavailable, "{} does not have the cluster map", node->name);
  if (!response.worker_refusal.empty()) return {StatusCode::kUnavailable, response.worker_refusal};
  if (const RangeConfig* range = find_element(response.map.ranges, true, &RangeConfig::is_lost))
    throw_error(StatusCode::kDataLoss, "range {} of the model is lost", to_underlying(range->id));
  if (response.is_healthy) return {};
  if (response.stalled_ranges.empty())
    return {StatusCode::kUnavailable, "some ranges lack replicas, as when --memory-limit is too low for them"};
  return make_status(StatusCode::kUnavailable, "{} ranges are stalled, the first with: {}",
                     response.stalled_ranges.size(), response.stalled_ranges.front().reason);
}

/// Whether a range lacks files, although no server but those of `nodes`, which have all started, can have them.
bool lacks_own_files(const StatusResponse& response, const std::vector<LocalNode>& nodes) {
  const auto is_own = [&](ServerId server) {
    return find_element(nodes, response.map.find_server(server)->info.name, &LocalNode::name) != nullptr;
  };
  const auto lacks_files = [&](const RangeConfig& range) {
    return range.joiners.empty() && std::ranges::all_of(range.list_referenced_servers(), is_own) &&
           std::ranges::none_of(range.members, [&](ServerId member) {
             return find_element(response.servers, member, [](const ServerStatus& server) { return server.info.id; })
                 ->is_reachable;
           });
  };
  if (std::ranges::count(response.servers, true, &ServerStatus::is_reachable) <
      std::ranges::count(nodes, NodeRole::kServer, &LocalNode::role))
    return false;
  // After a wipe of etcd, the managers wait for a server that has the map. Nothing names any but those of `nodes`.
  if (response.map.version == kNoMapVersion) return response.store_status.code == StatusCode::kDataLoss;
  return response.store_status.is_ok() && std::ranges::any_of(response.map.ranges, lacks_files);
}

/// Progress is a change in the result of `get_progress`.
void wait_for_success(const StartMonitor& monitor, const std::function<Status()>& check,
                      const std::function<uint64_t()>& get_progress) {
  uint64_t progress = get_progress();
  TimePoint progress_time = TimePoint::clock::now();
  for (std::string reported_message;; std::this_thread::sleep_for(kPollInterval)) {
    const Status status = check();
    monitor.check_nodes();
    if (status.is_ok()) return;
    const TimePoint now = TimePoint::clock::now();
    if (const uint64_t current = get_progress(); std::exchange(progress, current) != current) progress_time = now;
    if (now - progress_time >= monitor.stall_timeout) {
      throw_error(StatusCode::kTimeout, "the cluster did not start, and made no progress for {} s: {}",
                  monitor.stall_timeout / 1s, status.message);
    }
    if (now - progress_time >= kStallReportDelay && std::exchange(reported_message, status.message) != status.message)
      write_warning("the start fails after {} s without progress; it waits because: {}", monitor.stall_timeout / 1s,
                    status.message);
  }
}

}  // namespace

Status check_etcd_voters(const ClusterFile& cluster) try {
  const auto members = EtcdMembership(cluster, cluster.etcd_peers.size() - 1).list_members();
  const size_t voter_count = std::ranges::count(members, false, &EtcdMembership::Member::is_learner);
  if (voter_count >= cluster.etcd_peers.size()) return {};
  return make_status(StatusCode::kUnavailable, "only {} etcd members vote", voter_count);
} catch (const Error& error) {
  return error.get_status();
}

void finalize_own_upgrade(const ClusterFile& cluster) try {
  constexpr Duration kFinalizationTimeout = 10s;
  const StatusResponse status = fetch_status(cluster, kFinalizationTimeout);
  if (status.map.active_version >= status.protocol_version) return;
  const ServerActionRequest request{.action = ServerAction::kFinalizeUpgrade,
                                    .protocol_version = status.protocol_version};
  call_manager<ServerActionResponse>(cluster, request, kFinalizationTimeout);
} catch (const Error& error) {
  write_warning("the cluster keeps its earlier protocol version until 'chainps upgrade --finalize': {}", error.what());
}

void StartMonitor::check_nodes() const {
  if (is_interrupted()) throw_error(StatusCode::kCancelled, "the start was interrupted");
  for (const LocalNode& node : nodes) {
    if (node.process == ProcessId{} || is_running(node.process)) continue;
    const std::filesystem::path path = get_log_path(data_directory, node);
    throw_error(StatusCode::kUnavailable, "{} exited during start-up; '{}' ends with: {}", node.name, path.string(),
                read_last_line(path));
  }
}

void StartMonitor::wait_for_etcd() const {
  wait_for_success(*this, [&] { return check_etcd_voters(cluster); }, [] { return uint64_t{0}; });
}

void StartMonitor::wait_until_serving() {
  const auto server_count = std::ranges::count(nodes, NodeRole::kServer, &LocalNode::role);
  uint64_t peak_allocated_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t lack_read_unit_count = 0;
  TimePoint lack_time = TimePoint::clock::now();  // Since when files are missing, and the servers have read no others.
  const auto check_cluster = [&] {
    if (!is_restoring) read_bytes = count_server_read_bytes(nodes);  // A load that fails reads its files again.
    const TimePoint previous_lack_time = std::exchange(lack_time, TimePoint::clock::now());
    if (Status status = check_etcd_voters(cluster); !status.is_ok()) return status;
    StatusResponse response;
    try {
      response = fetch_status(cluster, kStatusTimeout);
    } catch (const Error& error) {
      return error.get_status();
    }
    is_restoring = response.restore && !response.restore->location.empty();
    if (response.checkpoint) latest_checkpoint = response.checkpoint->directory;
    if (is_restoring) latest_checkpoint = response.restore->location;
    if (is_restoring && ends_at_restore) return Status{};
    uint64_t allocated_bytes = 0;
    for (const ServerStatus& server : response.servers)
      allocated_bytes += server.is_reachable ? server.allocated_bytes : 0;
    peak_allocated_bytes = std::max(peak_allocated_bytes, allocated_bytes);
    const uint64_t read_unit_count = read_bytes / kMinProgressBytes;
    if (std::exchange(lack_read_unit_count, read_unit_count) == read_unit_count && lacks_own_files(response, nodes))
      lack_time = previous_lack_time;
    Status status = check_serving(response, nodes);
    if (TimePoint::clock::now() - lack_time >= kMissingFilesTimeout)
      throw_error(StatusCode::kDataLoss, "the servers' files lack a range: {}", status.message);
    return status;
  };
  wait_for_success(*this, check_cluster,
                   [&] { return (read_bytes + peak_allocated_bytes) / (kMinProgressBytes * server_count); });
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

}  // namespace chainps
