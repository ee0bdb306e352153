#pragma once

#include <string>

#include "base/buffer.h"
#include "ring/cluster_map.h"

// One-line descriptions for traces and failure messages.
namespace chainps::simulation {

std::string describe_range(const ClusterMap& map, const RangeConfig& range);
/// Whether `frame` is a heartbeat or a ping.
bool is_periodic_frame(const Buffer& frame);
std::string describe_frame(const Buffer& frame);

}  // namespace chainps::simulation
