#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ring/cluster_map.h"

namespace chainps {

/// Ranges with a common member, which receives a call's requests for all of them in one write and answers in another.
struct RangeGroup {
  ServerId gateway{};
  uint32_t thread_index = 0;  // Has the client's connection. It need not hold any of the ranges.
  std::vector<uint32_t> range_indexes;
};

/// Covers the ranges that have members with few groups. The result rotates with `client`, so that the load of many
/// clients is even over servers and threads. Without `coalesce`, a group has at most three consecutive ranges, as in a
/// cluster with one range per server.
std::vector<RangeGroup> plan_range_groups(const ClusterMap& map, ClientId client, bool coalesce);

/// Returns `groups` with the ranges of the `avoided_servers` moved to other gateways. A group stays whole if any of its
/// ranges has no other, because dividing it would save its gateway no message.
std::vector<RangeGroup> divert_range_groups(const ClusterMap& map, ClientId client, bool coalesce,
                                            std::vector<RangeGroup> groups, std::span<const ServerId> avoided_servers);

/// Returns the thread of `server` to which `client` opens its one connection. It holds `held_ranges`.
uint32_t select_client_thread(const ClusterMap& map, const ServerInfo& server, std::span<const uint32_t> held_ranges,
                              ClientId client);

}  // namespace chainps
