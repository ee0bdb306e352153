#include "session/range_groups.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <span>

#include "base/containers.h"
#include "base/hash.h"
#include "base/test_hooks.h"
#include "wire/request.h"

namespace chainps {
namespace {

constexpr size_t kUncoalescedGroupSize = 3;

using ServerList = boost::container::small_vector<ServerId, 4>;

/// With `includes_joiners`, the joiners that replace missing members count as members.
ServerList list_possible_gateways(const ClusterMap& map, const RangeConfig& range, bool includes_joiners) {
  ServerList servers(range.members.begin(), range.members.end());
  for (const ServerId joiner : range.joiners) {
    if (includes_joiners && servers.size() < map.replica_count) servers.push_back(joiner);
  }
  servers.resize(std::min<size_t>(servers.size(), GatewayAddress::kMaxMemberIndex + 1));
  return servers;
}

/// Each group begins where the previous one ends. If a failed server shortened a group, all clients would continue from
/// the same range, and a third of the servers would be the gateways of everyone. So the groups are planned as if the
/// repairs were complete, and only those whose gateway is still a joiner are divided.
class GroupPlanner {
 public:
  GroupPlanner(const ClusterMap& map, ClientId client, bool coalesce)
      : map_(map), client_(to_underlying(client)), coalesce_(coalesce) {
    for (uint32_t index = 0; index < map.ranges.size(); ++index) {
      for (const ServerId server : list_possible_gateways(map, map.ranges[index], /*includes_joiners=*/true)) {
        ranges_of_[server].push_back(index);
      }
    }
  }

  [[nodiscard]] std::vector<RangeGroup> plan_groups() const {
    std::vector<uint32_t> range_indexes;
    const size_t range_count = map_.ranges.size();
    for (size_t offset = 0; offset < range_count; ++offset) {
      const size_t range_index = (client_ % range_count + offset) % range_count;
      if (!map_.ranges[range_index].members.empty()) range_indexes.push_back(range_index);
    }
    std::vector<RangeGroup> groups;
    for (RangeGroup& group : cover_ranges(range_indexes, /*includes_joiners=*/true)) {
      const auto is_served = [&](uint32_t index) { return can_be_gateway(group.gateway, index); };
      if (std::ranges::all_of(group.range_indexes, is_served)) {
        if (is_in_first_half()) std::ranges::move(relieve_sole_member(group), std::back_inserter(groups));
        groups.push_back(std::move(group));
        continue;
      }
      // Both neighbours of the failed server take a part of its clients.
      if (is_in_first_half()) std::ranges::reverse(group.range_indexes);
      std::ranges::move(cover_ranges(group.range_indexes, /*includes_joiners=*/false), std::back_inserter(groups));
    }
    for (RangeGroup& group : groups) group.thread_index = select_thread(group);
    return groups;
  }

  [[nodiscard]] std::vector<RangeGroup> divert_groups(std::vector<RangeGroup> groups,
                                                      std::span<const ServerId> avoided_servers) const {
    std::vector<ServerId> excluded_gateways(avoided_servers.begin(), avoided_servers.end());
    for (const RangeConfig& range : map_.ranges) {
      if (range.members.size() == 1) excluded_gateways.push_back(range.members.front());  // See relieve_sole_member().
    }
    const auto is_excluded = [&](ServerId server) { return contains_value(excluded_gateways, server); };
    const auto has_alternative = [&](uint32_t index) {
      return !std::ranges::all_of(list_possible_gateways(map_, map_.ranges[index], /*includes_joiners=*/false),
                                  is_excluded);
    };
    std::vector<uint32_t> range_indexes;
    std::erase_if(groups, [&](const RangeGroup& group) {
      if (!contains_value(avoided_servers, group.gateway) || !std::ranges::all_of(group.range_indexes, has_alternative))
        return false;
      range_indexes.insert(range_indexes.end(), group.range_indexes.begin(), group.range_indexes.end());
      return true;
    });
    // A range that joins another group costs no message.
    std::erase_if(range_indexes, [&](uint32_t index) {
      const auto group = std::ranges::find_if(groups, [&](const RangeGroup& other) {
        return coalesce_ && !is_excluded(other.gateway) && can_be_gateway(other.gateway, index);
      });
      if (group != groups.end()) group->range_indexes.push_back(index);
      return group != groups.end();
    });
    if (is_in_first_half()) std::ranges::reverse(range_indexes);  // The neighbours on both sides share the load.
    for (RangeGroup& group : cover_ranges(range_indexes, /*includes_joiners=*/false, excluded_gateways)) {
      // A client that uses several threads of a server is connected to those that hold replicas.
      group.thread_index =
          map_.ranges[group.range_indexes.front()].get_thread_index(map_.find_server(group.gateway)->info);
      groups.push_back(std::move(group));
    }
    return groups;
  }

 private:
  [[nodiscard]] bool is_in_first_half() const { return mix_bits(client_) % 2 == 0; }

  /// A sole member sends as much for that one range as it usually does for three. If it is the gateway of `group`, this
  /// moves the other ranges to new groups. Only half of the clients may do so, or its neighbour would be as busy.
  [[nodiscard]] std::vector<RangeGroup> relieve_sole_member(RangeGroup& group) const {
    const auto has_sole_member = [&](uint32_t index) { return map_.ranges[index].members.size() == 1; };
    std::vector<uint32_t> other_indexes = group.range_indexes;
    if (std::erase_if(other_indexes, has_sole_member) == 0 || other_indexes.size() < 2) return {};
    if (is_bug_seeded("sole_member_keeps_groups")) return {};
    record_probe("group_moved_from_sole_member");
    std::erase_if(group.range_indexes, std::not_fn(has_sole_member));
    return cover_ranges(other_indexes, /*includes_joiners=*/false, {&group.gateway, 1});
  }

  [[nodiscard]] bool can_be_gateway(ServerId server, uint32_t range_index) const {
    return contains_value(list_possible_gateways(map_, map_.ranges[range_index], /*includes_joiners=*/false), server);
  }

  /// Takes the largest group of each of `range_indexes` in turn.
  [[nodiscard]] std::vector<RangeGroup> cover_ranges(std::span<const uint32_t> range_indexes, bool includes_joiners,
                                                     std::span<const ServerId> excluded_gateways = {}) const {
    std::vector<bool> is_ungrouped(map_.ranges.size());
    for (const uint32_t index : range_indexes) is_ungrouped[index] = true;
    std::vector<RangeGroup> groups;
    for (const uint32_t first_index : range_indexes) {
      if (!is_ungrouped[first_index]) continue;
      groups.push_back(
          find_largest_group(first_index, range_indexes, is_ungrouped, includes_joiners, excluded_gateways));
      for (const uint32_t index : groups.back().range_indexes) is_ungrouped[index] = false;
    }
    return groups;
  }

  [[nodiscard]] RangeGroup find_largest_group(size_t first_index, std::span<const uint32_t> covered_indexes,
                                              const std::vector<bool>& is_ungrouped, bool includes_joiners,
                                              std::span<const ServerId> excluded_gateways) const {
    const size_t range_count = map_.ranges.size();
    const ServerList gateways = list_possible_gateways(map_, map_.ranges[first_index], includes_joiners);
    // The server that holds more of a divided group has its larger part from other clients, so ties go to the other.
    const auto count_held_ranges = [&](ServerId gateway) {
      const auto is_held = [&](uint32_t index) { return can_be_gateway(gateway, index); };
      return includes_joiners ? 0 : std::ranges::count_if(covered_indexes, is_held);
    };
    RangeGroup largest;
    for (size_t offset = 0; offset < gateways.size(); ++offset) {  // Clients break ties differently.
      const ServerId gateway = gateways[(client_ / range_count + offset) % gateways.size()];
      if (contains_value(excluded_gateways, gateway)) continue;
      std::vector<uint32_t> range_indexes = ranges_of_.at(gateway);
      std::erase_if(range_indexes, [&](uint32_t index) {
        if (!is_ungrouped[index]) return true;
        if (!includes_joiners) return !can_be_gateway(gateway, index);  // A divided group is within the size limit.
        return !coalesce_ && (index + range_count - first_index) % range_count >= kUncoalescedGroupSize;
      });
      if (range_indexes.size() < largest.range_indexes.size() || range_indexes.empty()) continue;
      if (range_indexes.size() > largest.range_indexes.size() ||
          count_held_ranges(gateway) < count_held_ranges(largest.gateway))
        largest = {gateway, 0, std::move(range_indexes)};
    }
    return largest;
  }

  /// If the replicas fill the threads evenly, the group's own thread saves passing its requests between threads.
  [[nodiscard]] uint32_t select_thread(const RangeGroup& group) const {
    const ServerInfo& server = map_.find_server(group.gateway)->info;
    const std::vector<uint32_t>& held_ranges = ranges_of_.at(group.gateway);
    if (held_ranges.size() >= size_t{map_.replica_count} * server.thread_count) {
      return map_.ranges[group.range_indexes[group.range_indexes.size() / 2]].get_thread_index(server);
    }
    return select_client_thread(map_, server, held_ranges, ClientId{client_});
  }

  const ClusterMap& map_;
  uint64_t client_;
  bool coalesce_;
  boost::unordered_flat_map<ServerId, std::vector<uint32_t>> ranges_of_;
};

}  // namespace

// Serving clients is about as much work as the replicas are, so the threads with few replicas take more clients.
uint32_t select_client_thread(const ClusterMap& map, const ServerInfo& server, std::span<const uint32_t> held_ranges,
                              ClientId client) {
  // In units of 1 / thread_count of a replica's work: what each thread lacks of an even share of all work.
  std::vector<int64_t> weights(server.thread_count, std::max<int64_t>(2 * std::ssize(held_ranges), 1));
  for (const uint32_t index : held_ranges) {
    int64_t& weight = weights[map.ranges[index].get_thread_index(server)];
    weight = std::max<int64_t>(weight - server.thread_count, 0);
  }
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  const auto draw = static_cast<int64_t>(mix_bits(to_underlying(client) + to_underlying(server.id)) % weights.back());
  return std::ranges::upper_bound(weights, draw) - weights.begin();
}

std::vector<RangeGroup> plan_range_groups(const ClusterMap& map, ClientId client, bool coalesce) {
  return GroupPlanner(map, client, coalesce).plan_groups();
}

std::vector<RangeGroup> divert_range_groups(const ClusterMap& map, ClientId client, bool coalesce,
                                            std::vector<RangeGroup> groups, std::span<const ServerId> avoided_servers) {
  if (avoided_servers.empty()) return groups;
  return GroupPlanner(map, client, coalesce).divert_groups(std::move(groups), avoided_servers);
}

}  // namespace chainps
