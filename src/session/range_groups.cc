#include "session/range_groups.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <numeric>
#include <span>

#include "base/containers.h"
#include "base/hash.h"
#include "wire/request.h"

namespace chainps {
namespace {

constexpr size_t kUncoalescedGroupSize = 3;

std::span<const ServerId> list_possible_gateways(const RangeConfig& range) {
  return std::span(range.members).first(std::min<size_t>(range.members.size(), GatewayAddress::kMaxMemberIndex + 1));
}

class GroupPlanner {
 public:
  GroupPlanner(const ClusterMap& map, ClientId client, bool coalesce)
      : map_(map), client_(to_underlying(client)), coalesce_(coalesce), is_grouped_(map.ranges.size()) {
    for (uint32_t index = 0; index < map.ranges.size(); ++index) {
      for (const ServerId member : list_possible_gateways(map.ranges[index])) ranges_of_[member].push_back(index);
    }
  }

  std::vector<RangeGroup> plan_groups() {
    std::vector<RangeGroup> groups;
    const size_t range_count = map_.ranges.size();
    for (size_t offset = 0; offset < range_count; ++offset) {
      const size_t range_index = (client_ % range_count + offset) % range_count;
      if (is_grouped_[range_index] || map_.ranges[range_index].members.empty()) continue;
      RangeGroup& group = groups.emplace_back(find_largest_group(range_index));
      group.thread_index = select_thread(group);
      for (const uint32_t index : group.range_indexes) is_grouped_[index] = true;
    }
    return groups;
  }

 private:
  [[nodiscard]] RangeGroup find_largest_group(size_t range_index) const {
    const std::span<const ServerId> members = list_possible_gateways(map_.ranges[range_index]);
    RangeGroup largest;
    for (size_t offset = 0; offset < members.size(); ++offset) {  // Clients break ties differently.
      const ServerId member = members[(client_ / map_.ranges.size() + offset) % members.size()];
      std::vector<uint32_t> range_indexes = list_ungrouped_ranges(member, range_index);
      if (range_indexes.size() > largest.range_indexes.size()) largest = {member, 0, std::move(range_indexes)};
    }
    return largest;
  }

  [[nodiscard]] std::vector<uint32_t> list_ungrouped_ranges(ServerId gateway, size_t first_index) const {
    std::vector<uint32_t> range_indexes = ranges_of_.at(gateway);
    std::erase_if(range_indexes, [&](uint32_t index) {
      const size_t distance = (index + map_.ranges.size() - first_index) % map_.ranges.size();
      return is_grouped_[index] || (!coalesce_ && distance >= kUncoalescedGroupSize);
    });
    return range_indexes;
  }

  /// Serving clients is about as much work as the replicas are, so the threads with few replicas take more clients.
  /// If the replicas fill the threads evenly, the group's own thread saves passing its requests between threads.
  [[nodiscard]] uint32_t select_thread(const RangeGroup& group) const {
    const ServerInfo& server = map_.find_server(group.gateway)->info;
    const std::vector<uint32_t>& held_ranges = ranges_of_.at(group.gateway);
    if (held_ranges.size() >= size_t{map_.replica_count} * server.thread_count) {
      return map_.ranges[group.range_indexes[group.range_indexes.size() / 2]].get_thread_index(server);
    }
    // In units of 1 / thread_count of a replica's work: what each thread lacks of an even share of all work.
    std::vector<int64_t> weights(server.thread_count, 2 * std::ssize(held_ranges));
    for (const uint32_t index : held_ranges) {
      int64_t& weight = weights[map_.ranges[index].get_thread_index(server)];
      weight = std::max<int64_t>(weight - server.thread_count, 0);
    }
    std::partial_sum(weights.begin(), weights.end(), weights.begin());
    const auto draw = static_cast<int64_t>(mix_bits(client_ + to_underlying(group.gateway)) % weights.back());
    return std::ranges::upper_bound(weights, draw) - weights.begin();
  }

  const ClusterMap& map_;
  uint64_t client_;
  bool coalesce_;
  std::vector<bool> is_grouped_;
  boost::unordered_flat_map<ServerId, std::vector<uint32_t>> ranges_of_;
};

}  // namespace

std::vector<RangeGroup> plan_range_groups(const ClusterMap& map, ClientId client, bool coalesce) {
  return GroupPlanner(map, client, coalesce).plan_groups();
}

}  // namespace chainps
