#include "ring/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string_view>
#include <tuple>

#include "base/containers.h"
#include "ring/chain_planner.h"

namespace chainps {
namespace {

/// Spreads the servers of each failure domain evenly around the ring.
std::vector<ServerId> interleave_domains(const std::vector<ServerInfo>& servers) {
  std::map<std::string_view, std::vector<ServerId>> domains;
  for (const ServerInfo& server : servers) {
    if (!server.starts_as_spare) domains[server.failure_domain].push_back(server.id);
  }
  std::vector<std::vector<ServerId>> groups;
  groups.reserve(domains.size());
  for (auto& [domain, ids] : domains) groups.push_back(std::move(ids));
  std::ranges::stable_sort(groups, std::greater{}, [](const auto& group) { return group.size(); });

  // The ring has one segment per server of the largest domain, and no segment has two servers of one domain.
  std::vector<std::vector<ServerId>> segments(groups.front().size());
  size_t count = 0;
  for (const auto& group : groups) {
    for (const ServerId server : group) segments[count++ % segments.size()].push_back(server);
  }
  std::vector<ServerId> ring;
  for (const auto& segment : segments) ring.insert(ring.end(), segment.begin(), segment.end());
  return ring;
}

/// Assigns tokens round-robin. The last, partial round is spaced out, so that its chains overlap as little as possible.
size_t get_token_holder_index(size_t range_index, size_t range_count, size_t server_count) {
  const size_t remainder = range_count % server_count;
  const size_t index = range_index % server_count;
  return range_index < range_count - remainder ? index : index * server_count / remainder;
}

Arc get_even_arc(uint32_t index, uint32_t count) {
  const auto get_boundary = [count](__uint128_t arc_index) { return static_cast<uint64_t>((arc_index << 64) / count); };
  return {get_boundary(index), get_boundary(index + 1) - 1};
}

std::vector<ServerId> get_ring_chain(const ClusterMap& map, const RangeConfig& range) {
  std::vector<size_t> indexes(map.ring.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::rotate(indexes, indexes.begin() + (std::ranges::find(map.ring, range.token_holder) - map.ring.begin()));
  if (map.shuffles_tokens) {
    std::ranges::sort(indexes.begin() + 1, indexes.end(), {},
                      [&](size_t index) { return mix_bits((uint64_t{range.thread_key} << 32) + index); });
  }
  std::vector<ServerId> chain;
  std::vector<std::string_view> domains;
  for (const bool allows_shared_domain : {false, true}) {
    for (size_t offset = 0; offset < map.ring.size() && chain.size() < map.replica_count; ++offset) {
      const ServerRecord* server = map.find_server(map.ring[indexes[offset]]);
      if (server == nullptr || contains_value(chain, server->info.id)) continue;
      const std::string_view domain = server->info.failure_domain;
      if (!allows_shared_domain && !domain.empty() && contains_value(domains, domain)) continue;
      chain.push_back(server->info.id);
      domains.push_back(domain);
    }
  }
  if (range.is_reversed) std::ranges::reverse(chain);
  return chain;
}

void assign_thread_keys(ClusterMap& map, uint32_t thread_count) {
  // If whole rounds of tokens fill the threads evenly, each round has one key. A range group then stays on one thread,
  // and a thread has few links. If every server holds every range, one group spans all threads in any case.
  const size_t round_count = map.ranges.size() / map.ring.size();
  const bool are_rounds_even =
      map.ranges.size() % (map.ring.size() * thread_count) == 0 || round_count >= size_t{4} * thread_count;
  if (round_count > 1 && are_rounds_even && map.ring.size() > map.replica_count && !map.shuffles_tokens) {
    for (RangeConfig& range : map.ranges) range.thread_key = to_underlying(range.id) / map.ring.size();
    return;
  }
  // A server holds the ranges of consecutive token holders, so its thread keys are consecutive and fill its threads
  // evenly.
  uint32_t thread_key = 0;
  for (const ServerId token_holder : map.ring) {
    for (RangeConfig& range : map.ranges) {
      if (range.token_holder == token_holder) range.thread_key = thread_key++;
    }
  }
}

}  // namespace

ClusterMap create_initial_map(std::vector<ServerInfo> servers, uint32_t range_count, uint32_t replica_count,
                              bool shuffles_tokens) {
  // Shorter names first, so that server-10 follows server-9.
  std::ranges::sort(servers, {},
                    [](const ServerInfo& info) { return std::tuple(info.name.size(), info.name, info.id); });
  ClusterMap map{
      .replica_count = replica_count, .ring = interleave_domains(servers), .shuffles_tokens = shuffles_tokens};
  for (const ServerInfo& server : servers) {
    map.servers.push_back({server, server.starts_as_spare ? ServerState::kSpare : ServerState::kServing});
  }
  for (uint32_t index = 0; index < range_count; ++index) {
    const size_t token_holder_index = get_token_holder_index(index, range_count, map.ring.size());
    const ServerId token_holder = map.ring[token_holder_index];
    // The path between two machines may carry less than either machine can, so a server uses both of its neighbours.
    const bool is_reversed = index / map.ring.size() % 2 == 1;
    map.ranges.push_back({.id = RangeId{index},
                          .arc = get_even_arc(index, range_count),
                          .epoch = kFirstEpoch,
                          .token_holder = token_holder,
                          .is_reversed = is_reversed});
  }
  assign_thread_keys(map, std::ranges::max(servers, {}, &ServerInfo::thread_count).thread_count);
  plan_ring_chains(map);
  if (map.ring.size() < replica_count || plan_chains(map, {})) map.is_balance_pending = false;
  for (RangeConfig& range : map.ranges) range.members = range.planned_chain;
  return map;
}

void plan_ring_chains(ClusterMap& map) {
  if (map.ranges.empty() || !map.ranges.front().planned_chain.empty()) return;
  for (RangeConfig& range : map.ranges) range.planned_chain = get_ring_chain(map, range);
  // An operator can choose the number of ranges that fits the servers, but not one that fits unequal failure domains.
  if (has_shared_domains(map)) map.is_balance_pending = true;
}

bool has_shared_domains(const ClusterMap& map) {
  const size_t domain_count = count_failure_domains(map, map.ring);
  return domain_count >= kMaxReplicaCount && domain_count < map.ring.size();
}

size_t count_failure_domains(const ClusterMap& map, const std::vector<ServerId>& servers) {
  std::vector<std::string_view> domains;
  domains.reserve(servers.size());
  for (const ServerId server : servers) domains.push_back(map.find_server(server)->info.failure_domain);
  const size_t unnamed_count = std::erase(domains, "");
  std::ranges::sort(domains);
  return unnamed_count + (std::unique(domains.begin(), domains.end()) - domains.begin());
}

bool is_awaited_member(const ClusterMap& map, const RangeConfig& range, ServerId server) {
  if (range.has_member(server) || !contains_value(range.planned_chain, server) ||
      map.find_server(server)->state != ServerState::kServing)
    return false;
  const auto is_planned_peer = [&](ServerId member) {
    return contains_value(range.planned_chain, member) && map.share_failure_domain(member, server);
  };
  return std::ranges::none_of(range.members, is_planned_peer) ||
         count_failure_domains(map, range.members) <= count_failure_domains(map, range.planned_chain);
}

void transfer_tokens(ClusterMap& map, ServerId source, ServerId destination) {
  for (RangeConfig& range : map.ranges) {
    if (range.token_holder == source) range.token_holder = destination;
    std::ranges::replace(range.planned_chain, source, destination);
  }
}

RangeConfig split_off_range(RangeConfig& range, RingPosition position, RangeId id) {
  ++range.epoch;
  RangeConfig part = range;
  part.id = id;
  part.arc.last = position;
  part.boundary = RangeBoundary::kSplit;
  range.arc.first = position + 1;
  return part;
}

}  // namespace chainps
