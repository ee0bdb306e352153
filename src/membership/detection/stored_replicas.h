#pragma once

#include <map>
#include <optional>

#include "membership/detection/server_view.h"

namespace chainps {

/// The replica of `range` that the crashed server `writer` left in the data directory that `holder` has now.
struct ReplicaFilesKey {
  RangeId range{};
  ServerId writer{};
  ServerId holder{};

  auto operator<=>(const ReplicaFilesKey&) const = default;
};

/// The replica of `range` in the memory of `server`.
struct ReplicaKey {
  RangeId range{};
  ServerId server{};

  auto operator<=>(const ReplicaKey&) const = default;
};

/// What the heartbeats say about the inputs and the results of rebuilds.
struct StoredReplicas {
  /// nullopt if the files are missing or unreadable.
  std::map<ReplicaFilesKey, std::optional<LogPosition>> file_positions;
  /// From the last heartbeats of the servers that are not available. A rebuild must reach these.
  std::map<ReplicaKey, LogIndex> applied_indexes;
  /// Of the available servers that have caught up, which include the targets of complete rebuilds.
  std::map<ReplicaKey, LogPosition> rebuilt_positions;

  bool operator==(const StoredReplicas&) const = default;
};

inline StoredReplicas collect_stored_replicas(const ServerViews& servers) {
  StoredReplicas replicas;
  for (const auto& [id, server] : servers) {
    for (const ThreadView& thread : server.threads) {
      for (const StoredReplicaReport& report : thread.heartbeat.stored_replicas) {
        replicas.file_positions[{report.range, report.writer, id}] = report.position;
      }
      for (const ReplicaReport& report : thread.heartbeat.replicas) {
        if (!server.is_available()) {
          replicas.applied_indexes[{report.range, id}] = report.applied_index;
        } else if (report.phase == ReplicaPhase::kCaughtUp) {
          replicas.rebuilt_positions[{report.range, id}] = {report.epoch, report.last_index};
        }
      }
    }
  }
  return replicas;
}

/// Returns, for each range without an available member, the highest applied index in its last members' heartbeats. It
/// omits live servers that were heard within `timeout`: they may be serving, and each new index would cause a new map.
inline std::map<RangeId, LogIndex> collect_last_applied_indexes(const ClusterMap& map, const ServerViews& servers,
                                                                Duration timeout, TimePoint now) {
  std::map<RangeId, LogIndex> indexes;
  for (const RangeConfig& range : map.ranges) {
    const auto is_serving = [&](ServerId id) {
      return servers.at(id).is_available() && !servers.at(id).is_presumed_dead();
    };
    if (std::ranges::any_of(range.members, is_serving)) continue;
    std::vector<ServerId> last_members = range.members;
    for (const auto& [server, eviction_epoch] : range.former_members) {
      if (range.members.empty() && eviction_epoch == range.former_members.back().eviction_epoch)
        last_members.push_back(server);
    }
    for (const ServerId member : last_members) {
      const ServerView& server = servers.at(member);
      const ReplicaReport* report = server.find_report(range);
      const Duration silence = now - server.threads[range.get_thread_index(server.info)].receive_time;
      if (report != nullptr && (server.is_presumed_dead() || silence >= timeout))
        indexes[range.id] = std::max(indexes[range.id], report->applied_index);
    }
  }
  return indexes;
}

/// Returns, for each range with synced epochs, the oldest of its members' snapshots of those.
inline std::map<RangeId, Epoch> collect_snapshot_epochs(const ClusterMap& map, const ServerViews& servers) {
  std::map<RangeId, Epoch> epochs;
  for (const RangeConfig& range : map.ranges) {
    if (range.snapshot_epoch == kNoEpoch) continue;
    for (const ServerId member : range.members) {
      const ReplicaReport* report = servers.at(member).find_report(range);
      Epoch& epoch = epochs.try_emplace(range.id, kMaxEpoch).first->second;
      epoch = std::min(epoch, report != nullptr ? report->snapshot_epoch : kNoEpoch);
    }
  }
  return epochs;
}

}  // namespace chainps
