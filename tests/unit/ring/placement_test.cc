#include "ring/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

int get_spread(const std::vector<int>& counts) { return std::ranges::max(counts) - std::ranges::min(counts); }

void expect_even_roles(const ClusterMap& map) {
  std::vector<int> heads(map.ring.size());
  std::vector<int> tails = heads;
  std::vector<int> replicas = heads;
  std::map<ServerId, std::set<ServerId>> successors;
  for (const RangeConfig& range : map.ranges) {
    ASSERT_EQ(range.members.size(), map.replica_count);
    ++heads[to_underlying(range.members.front()) - 1];
    ++tails[to_underlying(range.members.back()) - 1];
    for (size_t index = 0; index < range.members.size(); ++index) {
      ++replicas[to_underlying(range.members[index]) - 1];
      if (index > 0) successors[range.members[index - 1]].insert(range.members[index]);
    }
  }
  EXPECT_LE(get_spread(heads), 1);
  EXPECT_LE(get_spread(tails), 1);
  EXPECT_LE(get_spread(replicas), 1);
  for (const auto& [server, next] : successors) EXPECT_LE(next.size(), 2);
}

ClusterMap create_map_with_domains(const std::string& domains) {
  std::vector<ServerInfo> servers = make_servers(domains.size());
  for (size_t index = 0; index < domains.size(); ++index) servers[index].failure_domain = domains[index];
  return create_initial_map(servers, 64, 3);
}

size_t count_domains(const ClusterMap& map, const RangeConfig& range) {
  std::set<std::string> domains;
  for (const ServerId member : range.members) domains.insert(map.find_server(member)->info.failure_domain);
  return domains.size();
}

TEST(Placement, RolesAreEvenForAnyCounts) {
  for (uint32_t replica_count = 1; replica_count <= 3; ++replica_count) {
    for (uint32_t server_count = replica_count; server_count <= 20; ++server_count) {
      for (uint32_t range_count = 1; range_count <= 70; ++range_count) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(replica_count, server_count, range_count)));
        expect_even_roles(create_initial_map(make_servers(server_count, 1), range_count, replica_count));
      }
    }
  }
}

TEST(Placement, ArcsAreEvenAndCoverTheRing) {
  for (const uint32_t range_count : {1, 3, 64, 1000}) {
    ClusterMap map = create_initial_map(make_servers(5), range_count, 3);
    map.version = MapVersion{1};
    EXPECT_TRUE(validate_successor_map({}, map).is_ok());
    for (const RangeConfig& range : map.ranges) {
      EXPECT_LE(UINT64_MAX / range_count - (range.arc.last - range.arc.first), 1);
      EXPECT_EQ(map.find_range_index(range.arc.first), to_underlying(range.id));
      EXPECT_EQ(map.find_range_index(range.arc.last), to_underlying(range.id));
    }
  }
}

TEST(Placement, ReplicasFillThreadsEvenly) {
  const ClusterMap map = create_initial_map(make_servers(8), 64, 3);
  for (const ServerId server : map.ring) {
    std::vector<int> counts(4);
    for (const RangeConfig& range : map.ranges) {
      if (range.has_member(server)) ++counts[range.get_thread_index({.thread_count = 4})];
    }
    EXPECT_EQ(get_spread(counts), 0);
  }
}

TEST(Placement, ServerSendsToBothNeighboursButEachThreadToOne) {
  std::map<std::pair<uint32_t, ServerId>, int> range_counts;
  for (const RangeConfig& range : create_initial_map(make_servers(8), 64, 3).ranges) {
    const auto position = std::ranges::find(range.members, ServerId{2});
    if (range.members.end() - position > 1) ++range_counts[{range.get_thread_index({.thread_count = 2}), position[1]}];
  }
  EXPECT_EQ(range_counts, (decltype(range_counts){{{0, ServerId{3}}, 8}, {{1, ServerId{1}}, 8}}));
}

TEST(Placement, EqualFailureDomainsKeepRolesEven) {
  expect_even_roles(create_map_with_domains("aaabbbccc"));
  expect_even_roles(create_map_with_domains("aabbccdd"));
}

TEST(Placement, ChainsSpanAsManyFailureDomainsAsExist) {
  for (const auto& [domains, expected] : {std::pair{"aaabbbccc", 3}, {"aaaaabc", 3}, {"aaab", 2}, {"aaaa", 1}}) {
    const ClusterMap map = create_map_with_domains(domains);
    for (const RangeConfig& range : map.ranges) {
      EXPECT_EQ(range.members.size(), 3);
      EXPECT_EQ(count_domains(map, range), expected) << domains;
    }
  }
}

TEST(Placement, ShuffledTokensGiveAServerManySuccessors) {
  const ClusterMap map = create_initial_map(make_servers(8), 512, 3, /*shuffles_tokens=*/true);
  std::set<ServerId> successors;
  for (const RangeConfig& range : map.ranges) {
    if (range.members[0] == ServerId{1}) successors.insert(range.members[1]);
  }
  EXPECT_EQ(successors.size(), 7);
}

TEST(Placement, AMapOfFormatVersion3GetsTheChainsOfItsRing) {
  ClusterMap map = create_initial_map(make_servers(5), 10, 3);
  for (RangeConfig& range : map.ranges) range.planned_chain.clear();
  map.servers[3].state = ServerState::kCrashed;
  plan_ring_chains(map);
  EXPECT_EQ(map.ranges[3].planned_chain, make_ids({4, 5, 1}));
  EXPECT_EQ(map.ranges[8].planned_chain, make_ids({1, 5, 4}));
}

}  // namespace
}  // namespace chainps
