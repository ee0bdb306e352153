#pragma once

#include <cstdint>
#include <map>

#include "membership/detection/server_view.h"

namespace chainps {

/// Returns PrefaultHint::total_bytes for the servers that should expect rows. A spare may replace the fullest server,
/// and a joiner still has to copy what its tails hold beyond its own replicas.
std::map<ServerId, uint64_t> compute_prefault_hints(const ClusterMap& map, const ServerViews& servers);

}  // namespace chainps
