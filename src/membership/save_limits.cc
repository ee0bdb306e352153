#include "membership/save_limits.h"

#include <cmath>
#include <map>

namespace chainps {
namespace {

/// Limits are rounded, so that the observations rarely change.
constexpr double kSaveShareResolution = 1.0 / 1024;
/// After this long, the other servers of a file system have measured it with the files of a stopped one.
constexpr Duration kSaveMeasurementDelay = 2 * kDirectorySpaceInterval;
/// A heartbeat that arrives this soon after a StopNotice may still lack rows that the notice counts.
constexpr Duration kSizeReportDelay = 1s;
/// After a restart, synced snapshots may fill a disk until they have replaced those of the stop.
constexpr Duration kWriteErrorTimeout = 10s;
/// The concurrent writes of a stop may fail once, and fit when they are retried.
constexpr Duration kStopWriteErrorTimeout = 4s;

bool may_send_heartbeats(const ServerView& server) {
  return server.stop.phase == StopPhase::kRunning && !server.is_presumed_dead();
}

double get_snapshot_bytes(const ReplicaReport& report) {
  return static_cast<double>(report.state_bytes + report.row_count * sizeof(uint64_t));
}

double count_save_bytes(const ServerView& server) {
  double byte_count = 0;
  for (const ThreadView& thread : server.threads) {
    for (const ReplicaReport& report : thread.heartbeat.replicas) byte_count += get_snapshot_bytes(report);
  }
  return std::max(byte_count, static_cast<double>(server.save_size.byte_count));
}

/// Extrapolates the size of one snapshot of every range from the ranges that have a complete replica. While one
/// of their reports may precede a stop, the size that the stopping server has measured is a lower bound.
double estimate_ring_bytes(const ClusterMap& map, const ServerViews& servers) {
  double total_share = 0;
  double total_bytes = 0;
  TimePoint oldest_report_time = TimePoint::max();
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId holder : range.rebuild ? std::vector{range.rebuild->target} : range.members) {
      const ServerView& server = servers.at(holder);
      const TimePoint report_time = server.threads[range.get_thread_index(server.info)].receive_time;
      if (may_send_heartbeats(server)) oldest_report_time = std::min(oldest_report_time, report_time);
      const ReplicaReport* report = server.find_report(range);
      if (report == nullptr || (range.rebuild && report->phase != ReplicaPhase::kCaughtUp)) continue;
      total_share += range.arc.get_share();
      total_bytes += get_snapshot_bytes(*report);
    }
  }
  double ring_bytes = total_share > 0 ? total_bytes / total_share : 0;
  for (const auto& [id, server] : servers) {
    if (server.save_size.share > 0 && oldest_report_time < server.save_size_time + kSizeReportDelay)
      ring_bytes = std::max(ring_bytes, static_cast<double>(server.save_size.byte_count) / server.save_size.share);
  }
  return ring_bytes;
}

bool has_failing_writes(const ServerView& server, TimePoint now) {
  const Duration error_duration = server.last_write_error_time - server.first_write_error_time;
  if (!server.stop.write_error.empty()) return error_duration >= kStopWriteErrorTimeout;
  return now - server.last_write_error_time <= kMaxWriteErrorGap && error_duration >= kWriteErrorTimeout;
}

}  // namespace

SaveLimits compute_save_limits(const ClusterMap& map, const ServerViews& servers, TimePoint now) {
  struct FileSystemUsage {
    std::vector<ServerId> servers;
    uint64_t free_bytes = UINT64_MAX;
    double snapshot_bytes = 0;  // A save reuses or replaces these files.
    double pending_bytes = 0;   // Of the saves that `free_bytes` may not reflect yet.
  };
  SaveLimits limits;
  std::map<uint64_t, FileSystemUsage> usages;
  for (const auto& [id, server] : servers) {
    const std::optional<DirectorySpace>& space = server.threads.front().heartbeat.directory_space;
    if (!space) continue;
    const double unsaved_bytes = std::max(0.0, count_save_bytes(server) - static_cast<double>(space->file_bytes));
    if (unsaved_bytes > static_cast<double>(space->free_bytes) || has_failing_writes(server, now))
      limits.full_servers.insert(id);
    FileSystemUsage& usage = usages[space->file_system_id];
    if (may_send_heartbeats(server)) {
      usage.servers.push_back(id);
      usage.free_bytes = std::min(usage.free_bytes, space->free_bytes);
      usage.snapshot_bytes += static_cast<double>(space->file_bytes);
    } else if (!server.is_presumed_dead() || (server.save_time && now < *server.save_time + kSaveMeasurementDelay)) {
      usage.pending_bytes += unsaved_bytes;
    }
  }
  const double ring_bytes = usages.empty() ? 0 : estimate_ring_bytes(map, servers);
  if (ring_bytes == 0) return limits;
  for (auto& [id, usage] : usages) {
    const double share =
        std::max(0.0, static_cast<double>(usage.free_bytes) + usage.snapshot_bytes - usage.pending_bytes) / ring_bytes;
    // A range has at most replica_count members, as many joiners, and as many servers whose own range it is.
    if (usage.servers.empty() || share > 4 * map.replica_count) continue;
    limits.spaces.push_back(
        {std::move(usage.servers), std::floor(share / kSaveShareResolution) * kSaveShareResolution});
  }
  return limits;
}

bool has_begun_stop(const ClusterMap& map, ServerId server) {
  const ServerRecord& record = *map.find_server(server);
  return record.state == ServerState::kStopped ||
         (record.state == ServerState::kEvicted && record.failure_reason == kStoppingReason);
}

bool has_savable_copies(const ClusterMap& map, ServerId server, const SaveLimits& limits) {
  const bool may_save = has_begun_stop(map, server) || map.find_server(server)->state == ServerState::kDraining;
  return map.is_stopped(server) || (may_save && !limits.full_servers.contains(server));
}

}  // namespace chainps
