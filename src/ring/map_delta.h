#pragma once

#include "ring/cluster_map.h"

// A **delta** of a map since a base version is that map without the servers, ranges and ring positions that have not
// changed since. The map's own `ages` say which those are, so any process can produce any delta without a history, and
// a delta applies to every version from its base on. See journal/control-plane.md.
namespace chainps {

/// Sets the ages of `next`, which has its version and lineage, and succeeds `previous`.
void record_map_ages(const ClusterMap& previous, ClusterMap& next);

/// Whether `map` has a delta since `base_version`. Its lineage must reach back that far, to identify the base.
bool has_map_delta(const ClusterMap& map, MapVersion base_version);

/// Requires has_map_delta().
ClusterMap make_map_delta(const ClusterMap& map, MapVersion base_version);

/// Sets `next` to the map of `delta`, and reuses its allocations. Returns false, with `next` unspecified, if `delta` is
/// malformed, or if `current` is not one of its ancestors from `base_version` on.
bool apply_map_delta(const ClusterMap& current, ClusterMap delta, MapVersion base_version, ClusterMap& next);

}  // namespace chainps
