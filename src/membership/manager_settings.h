#pragma once

#include <cstdint>

#include "base/time.h"
#include "chainps/status.h"
#include "ring/cluster_map.h"

namespace chainps {

/// The counts and the durability are used only to bootstrap a new cluster.
struct ManagerSettings {
  uint32_t server_count = 0;  // The cluster starts once this many servers other than spares have registered.
  uint32_t range_count = 64;
  uint32_t replica_count = 3;
  Duration failure_timeout = 500ms;  // The silence after which a witness suspects a server.
  Durability durability = Durability::kMemory;
  /// Gives each token of a new cluster its own order of successors, so that a repair reads from more servers. It is off
  /// because chain writes batch less. Turn it on only for a cluster that has dozens of ranges per server. See
  /// journal/placement.md.
  bool shuffles_tokens = false;
  /// Suffices for a server whose heartbeats are steady, if a chain neighbour is the witness. See Suspicion.
  Duration min_failure_timeout = 100ms;
  /// Lets a range that was rebuilt from files stop syncing without a checkpoint, which restores the latency of memory
  /// durability. It is off because a crash of three servers then loses the model of the stop. Turn it on only if no
  /// checkpoint can be written. See journal/synced-until-checkpoint.md.
  bool allows_unsaved_model = false;

  /// Returns these settings with the counts that a restore has chosen.
  [[nodiscard]] ManagerSettings apply_origin(const ClusterOrigin& origin) const {
    ManagerSettings settings = *this;
    if (origin.server_count != 0) settings.server_count = std::max(origin.server_count, replica_count);
    if (origin.range_count != 0) settings.range_count = std::min(origin.range_count, kMaxRangeCount);
    return settings;
  }
};

/// Returns kInvalidArgument, naming the setting and its value, unless a cluster can start with `settings`.
Status validate_manager_settings(const ManagerSettings& settings);

}  // namespace chainps
