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
