#pragma once

#include <functional>

#include "ring/cluster_map.h"

// Changes of the ring's size. They assign token holders and split ranges, but move no replica.
namespace chainps {

/// Inserts `server`, without tokens, before the fullest servers whose neighbours are in other failure domains.
void insert_into_ring(ClusterMap& map, ServerId server);

/// Passes the tokens of `server` to the next server clockwise.
void erase_from_ring(ClusterMap& map, ServerId server);

/// Reassigns tokens until the servers' shares of the replicas are nearly even, preferring the changes that copy least.
/// A split adds a message to every later step, so it is the last resort. Returns false if `can_split` prevented one.
bool balance_tokens(ClusterMap& map, const std::function<bool(const RangeConfig&)>& can_split);

/// Divides a range after `position`. The lower part gets a new id, and both get the next epoch.
void split_range(ClusterMap& map, size_t range_index, RingPosition position);

}  // namespace chainps
