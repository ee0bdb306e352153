#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/ids.h"

// The parts of a cluster map that tell which other maps it supersedes. wire/codec.h has the rules for changing them.
namespace chainps {

/// Constant for the life of a cluster.
struct ClusterOrigin {
  /// 0 unless a restore has created the cluster. It then replaces every cluster with a lower number.
  uint64_t restore_generation = 0;
  std::vector<ClusterId> replaced_clusters;  // Those that the restores found in etcd, the latest last.
  uint64_t restore_id = 0;                   // Of the RestoreRequest in etcd. 0 if 0.3.0 or earlier has restored it.
  // The size at which the cluster starts. 0: that of the managers' cluster file.
  uint32_t server_count = 0;
  uint32_t range_count = 0;

  static constexpr std::array kEarlierFieldCounts = {2, 2, 2};

  bool operator==(const ClusterOrigin&) const = default;
};

/// What a recovery knew about the maps that etcd may have lost.
enum class RecoveryBasis : uint8_t {
  kLiveWitnesses = 0,  // The processes of every range confirmed the map, so no lost map has served a request.
  kDirectories = 1,    // Some were represented by their data directories, which may have been old or empty.
  kAcceptedLoss = 2,   // An operator has given up one of them.
};

/// One recovery of membership/store/map_recovery.h. It abandons every earlier map with a version above `base_version`.
struct MapRecovery {
  MapVersion base_version{};
  uint64_t tag = 0;  // Random.
  RecoveryBasis basis{};

  bool operator==(const MapRecovery&) const = default;
};

}  // namespace chainps
