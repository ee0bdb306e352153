#pragma once

#include <optional>

#include "base/time.h"
#include "etcd/directory.h"
#include "net/cluster_file.h"

namespace chainps {

/// Decides when a manager must restart its running etcd member. A member compares its data with the others', and
/// replaces it, only while it starts.
class EtcdMemberMonitor {
 public:
  EtcdMemberMonitor(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory)
      : cluster_(cluster), member_index_(member_index), directory_(data_directory) {}

  /// Call it periodically. Before it returns true, it records the cause in the data directory.
  bool check_restart();

 private:
  bool check_successor();
  bool check_quorum();
  bool check_records();

  const ClusterFile& cluster_;
  size_t member_index_;
  EtcdDirectory directory_;
  std::optional<TimePoint> deadlock_time_;  // Since when all members have answered, and none has had a quorum.
  TimePoint next_record_check_time_;
  TimePoint next_successor_check_time_;
};

}  // namespace chainps
