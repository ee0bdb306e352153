#pragma once

#include <map>
#include <optional>

#include "membership/server_view.h"

namespace chainps {

/// The replica of `range` that the crashed server `writer` left in the data directory that `holder` has now.
struct StoredReplicaKey {
  RangeId range{};
  ServerId writer{};
  ServerId holder{};

  auto operator<=>(const StoredReplicaKey&) const = default;
};

/// The position is nullopt if the files are missing or unreadable. If `holder` is `writer`, it is the applied index in
/// the last heartbeat of that server, which a rebuild must reach. Without a `writer`, it is that of the replica that
/// `holder` has rebuilt.
using StoredReplicas = std::map<StoredReplicaKey, std::optional<LogPosition>>;

inline StoredReplicas collect_stored_replicas(const ServerViews& servers) {
  StoredReplicas replicas;
  for (const auto& [id, server] : servers) {
    for (const ThreadView& thread : server.threads) {
      for (const StoredReplicaReport& report : thread.heartbeat.stored_replicas) {
        replicas[{report.range, report.writer, id}] = report.position;
      }
      for (const ReplicaReport& report : thread.heartbeat.replicas) {
        if (!server.is_available()) {
          replicas[{report.range, id, id}] = LogPosition{report.epoch, report.applied_index};
        } else if (report.phase == ReplicaPhase::kCaughtUp) {
          replicas[{report.range, ServerId{}, id}] = LogPosition{report.epoch, report.last_index};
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
