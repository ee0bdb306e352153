#pragma once

#include <set>
#include <vector>

#include "membership/server_view.h"

namespace chainps {

/// The space of one file system for the replicas that its servers save when they stop.
struct SaveSpace {
  std::vector<ServerId> servers;
  double share = 0;  // Of the ring, for all of `servers` together.

  bool operator==(const SaveSpace&) const = default;
};

/// Empty with durability = "disk", where a stop writes nothing.
struct SaveLimits {
  std::vector<SaveSpace> spaces;    // Lacks the file systems that are unmeasured, or have enough for any change.
  std::set<ServerId> full_servers;  // Their writes keep failing, or their replicas exceed their file systems.

  bool operator==(const SaveLimits&) const = default;
};

SaveLimits compute_save_limits(const ClusterMap& map, const ServerViews& servers, TimePoint now);

/// Whether `server` has saved its replicas, or is stopping or draining and has the space to do so.
bool has_savable_copies(const ClusterMap& map, ServerId server, const SaveLimits& limits);

/// Whether `server` is out of service because of an orderly stop, which may be incomplete.
bool has_begun_stop(const ClusterMap& map, ServerId server);

}  // namespace chainps
