#include "bench/cluster_monitor.h"

#include <algorithm>

#include "base/containers.h"
#include "bench/waiting.h"
#include "client/blocking_calls.h"
#include "manager/status_summary.h"

namespace chainps::bench {
namespace {

constexpr Duration kTracePollInterval = 20ms;
/// A status grows with the servers and its readers with the shards, so the managers' load would be quadratic.
constexpr Duration kOtherShardPollInterval = 1s;
constexpr Duration kFirstStatusTimeout = 10s;

/// A range that cannot replace an evicted member still lists it.
size_t count_available_members(const ClusterMap& map, const RangeConfig& range) {
  return std::ranges::count_if(range.members, [&](ServerId member) { return map.is_available(member); });
}

bool has_all_members(const ClusterMap& map) {
  return std::ranges::all_of(
      map.ranges, [&](const RangeConfig& range) { return count_available_members(map, range) >= map.replica_count; });
}

}  // namespace

bool has_joiner(const ClusterMap& map) {
  return std::ranges::any_of(map.ranges, [](const RangeConfig& range) { return !range.joiners.empty(); });
}

size_t count_unhealthy_ranges(const StatusResponse& status, size_t min_server_count) {
  const size_t reachable_count = std::ranges::count(status.servers, true, &ServerStatus::is_reachable);
  const size_t member_count = std::min<size_t>(status.map.replica_count, std::max(reachable_count, min_server_count));
  return std::ranges::count_if(status.map.ranges, [&](const RangeConfig& range) {
    return count_available_members(status.map, range) < member_count ||
           find_element(status.stalled_ranges, range.id, &StalledRange::range) != nullptr;
  });
}

uint64_t count_state_bytes(const StatusResponse& status) {
  uint64_t bytes = 0;
  for (const RangeConfig& range : status.map.ranges) {
    for (const ServerId member : range.members) bytes += get_state_bytes(status, member, range.id);
    for (const ServerId joiner : range.joiners) bytes += get_state_bytes(status, joiner, range.id);
  }
  return bytes;
}

void record_changes(const StatusResponse& previous, const StatusResponse& current, double time_s, ClusterTrace& trace) {
  for (const ServerRecord& server : previous.map.servers) {
    if (server.is_available() && !current.map.is_available(server.info.id) && server.state != ServerState::kDraining) {
      trace.evictions.push_back({server.info.name, time_s});
    }
  }
  for (const ServerStatus& server : current.servers) {
    const auto* earlier =
        find_element(previous.servers, server.info.id, [](const auto& other) { return other.info.id; });
    const RepairTraffic start = earlier != nullptr ? earlier->repair_traffic : RepairTraffic{};
    if (server.repair_traffic.total_bytes <= start.total_bytes) continue;
    trace.repair_traffic.push_back({time_s, server.repair_traffic.total_bytes - start.total_bytes});
    trace.copied_row_bytes += server.repair_traffic.row_bytes - start.row_bytes;
  }
  if (has_all_members(current.map)) {
    for (Eviction& eviction : trace.evictions) eviction.repaired_s = eviction.repaired_s.value_or(time_s);
  }
  if (has_joiner(previous.map) && !trace.copy_intervals.empty()) {
    trace.copy_intervals.back().end_s = time_s;
  } else if (has_joiner(current.map)) {
    trace.copy_intervals.push_back({time_s, time_s});
  }
}

ClusterMonitor::ClusterMonitor(const ClusterFile& cluster, Shard shard)
    : poll_interval_(shard.index == 0 ? kTracePollInterval : kOtherShardPollInterval),
      status_(std::make_shared<StatusResponse>(fetch_status(cluster, kFirstStatusTimeout))),
      loop_(cluster.read_credentials()),
      managers_(loop_, cluster.managers),
      poll_timer_(loop_, [this] { request_status(); }),
      thread_(loop_) {
  loop_.post([this] { request_status(); });
}

void ClusterMonitor::request_status() {
  managers_.start_call<StatusResponse>(StatusRequest{}, [this](StatusResponse status) {
    adopt_status(std::move(status));
    poll_timer_.fire_within(poll_interval_);
  });
}

void ClusterMonitor::adopt_status(StatusResponse status) {
  const std::scoped_lock lock(mutex_);
  if (!status.status.is_ok() || status.map.version < status_->map.version) return;
  record_changes(*status_, status, get_elapsed_s(start_time_), trace_);
  status_ = std::make_shared<StatusResponse>(std::move(status));
  if (!status_->map.ranges.empty() && status_->stalled_ranges.empty()) record_serving_status();
}

void ClusterMonitor::record_serving_status() {
  const ClusterMap& map = status_->map;
  const auto has_exited = [&](ServerId server) {
    return map.find_server(server) == nullptr || map.has_crashed(server);
  };
  const auto has_restarted = [&](const RangeConfig& range) { return std::ranges::all_of(range.members, has_exited); };
  if (std::ranges::any_of(serving_status_->map.ranges, has_restarted))
    trace_.restarts.push_back({to_seconds(serving_time_ - start_time_), get_elapsed_s(start_time_)});
  serving_status_ = status_;
  serving_time_ = get_current_time();
}

std::shared_ptr<const StatusResponse> ClusterMonitor::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void ClusterMonitor::start_trace(TimePoint start_time) {
  const std::scoped_lock lock(mutex_);
  start_time_ = start_time;
  trace_ = {};
}

ClusterTrace ClusterMonitor::get_trace() const {
  const std::scoped_lock lock(mutex_);
  return trace_;
}

}  // namespace chainps::bench
