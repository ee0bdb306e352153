#include "session/range_groups.h"

#include "unit/ring/test_maps.h"
#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

ClusterMap make_ring_map(uint32_t server_count, uint32_t range_count, uint32_t thread_count) {
  std::vector<ServerInfo> servers = make_servers(server_count);
  for (ServerInfo& server : servers) server.thread_count = thread_count;
  return create_initial_map(servers, range_count, 3);
}

TEST(RangeGroups, EachRangeIsInOneGroupWhoseGatewayIsAMember) {
  for (const auto& [server_count, range_count] : {std::pair(3U, 1U), {3U, 64U}, {7U, 10U}, {8U, 64U}, {64U, 64U}}) {
    const ClusterMap map = make_ring_map(server_count, range_count, 4);
    for (const bool coalesce : {true, false}) {
      std::vector<int> group_counts(range_count);
      for (const RangeGroup& group : plan_range_groups(map, ClientId{5}, coalesce)) {
        EXPECT_LE(group.range_indexes.size(), coalesce ? range_count : 3);
        for (const uint32_t index : group.range_indexes) {
          EXPECT_TRUE(map.ranges[index].has_member(group.gateway));
          ++group_counts[index];
        }
      }
      EXPECT_THAT(group_counts, testing::Each(1));
    }
  }
}

TEST(RangeGroups, ClientsLoadAllServersEvenlyAndPreferThreadsWithoutReplicas) {
  const ClusterMap map = make_ring_map(64, 64, 4);
  std::map<ServerId, int> group_counts;
  int idle_thread_group_count = 0;
  for (uint64_t client = 1; client <= 1920; ++client) {
    const std::vector<RangeGroup> groups = plan_range_groups(map, ClientId{client}, true);
    ASSERT_EQ(groups.size(), 22);
    for (const RangeGroup& group : groups) {
      ++group_counts[group.gateway];
      const auto is_on_thread = [&](const RangeConfig& range) {
        return range.thread_key % 4 == group.thread_index && range.has_member(group.gateway);
      };
      if (std::ranges::none_of(map.ranges, is_on_thread)) ++idle_thread_group_count;
    }
  }
  EXPECT_THAT(group_counts, testing::Each(testing::Pair(testing::_, 1920 * 22 / 64)));
  EXPECT_NEAR(idle_thread_group_count / (1920.0 * 22), 0.5, 0.02);
}

TEST(RangeGroups, AGroupStaysOnOneThreadWhenServersHaveManyRanges) {
  const ClusterMap map = make_ring_map(6, 48, 2);
  for (const RangeGroup& group : plan_range_groups(map, ClientId{3}, false)) {
    for (const uint32_t index : group.range_indexes) EXPECT_EQ(map.ranges[index].thread_key % 2, group.thread_index);
  }
}

/// Returns the number of ranges that 1,920 clients send through each gateway.
std::map<ServerId, size_t> count_gateway_requests(const ClusterMap& map, bool coalesce) {
  std::map<ServerId, size_t> request_counts;
  for (uint64_t client = 1; client <= 1920; ++client) {
    std::vector<int> group_counts(map.ranges.size());
    for (const RangeGroup& group : plan_range_groups(map, ClientId{client}, coalesce)) {
      request_counts[group.gateway] += group.range_indexes.size();
      for (const uint32_t index : group.range_indexes) {
        EXPECT_TRUE(map.ranges[index].has_member(group.gateway));
        ++group_counts[index];
      }
    }
    EXPECT_THAT(group_counts, testing::Each(1));
  }
  return request_counts;
}

TEST(RangeGroups, LoadStaysEvenWhileAFailedServerIsReplaced) {
  for (const uint32_t server_count : {8U, 64U}) {
    ClusterMap map = make_ring_map(server_count, 64, 2);
    for (RangeConfig& range : map.ranges) {
      if (std::erase(range.members, ServerId{4}) > 0) range.joiners = make_ids({100});
    }
    for (const bool coalesce : {true, false}) {
      SCOPED_TRACE(testing::Message() << server_count << " servers, coalesce " << coalesce);
      const size_t mean_count = 1920 * 64 / server_count;
      EXPECT_THAT(count_gateway_requests(map, coalesce),
                  testing::Each(testing::Pair(testing::_, testing::Lt(mean_count * 8 / 5))));
    }
  }
}

TEST(RangeGroups, ASoleMemberPassesGroupsToItsNeighbour) {
  ClusterMap map = make_ring_map(63, 63, 2);
  for (RangeConfig& range : map.ranges) {
    for (const uint64_t failed_id : {4, 5}) {
      if (std::erase(range.members, ServerId{failed_id}) > 0) range.joiners.push_back(ServerId{100 + failed_id});
    }
  }
  // A healthy gateway has one request per client. A sole member would have two: 1 + 2/3 + 1/3.
  EXPECT_THAT(count_gateway_requests(map, true), testing::Each(testing::Pair(testing::_, testing::Lt(1920 * 7 / 4))));
}

using RangeGroupRoutingTest = SessionTest;

TEST_F(RangeGroupRoutingTest, SendsACallToOneGatewayAndRetriesDirectly) {
  send_message("s2", MapNotice{});
  push_rows({lower_id_, upper_id_}, 1);
  const auto requests = take_requests(Operation::kStage, 2);
  EXPECT_EQ(requests[0].connection, requests[1].connection);
  EXPECT_TRUE(requests[0].header.get_gateway() && requests[1].header.get_gateway());
  EXPECT_EQ(requests[0].header.flags & kGroupContinues, kGroupContinues);
  EXPECT_EQ(requests[1].header.flags & kGroupContinues, 0);

  send_reply(requests[0], ReplyCode::kRetry);
  transport_.advance_time(10ms);
  const Request retry = take_request(Operation::kStage);
  EXPECT_EQ(retry.address, "s0");
  EXPECT_EQ(retry.header.flags, 0);
}

TEST_F(RangeGroupRoutingTest, SendsSingleAndLargeRequestsDirectly) {
  send_message("s2", MapNotice{});
  pull_rows({lower_id_});
  EXPECT_FALSE(take_request(Operation::kPull).header.get_gateway());
  table_.spec.dim = 16384;
  pull_rows({lower_id_, upper_id_});
  for (const Request& request : take_requests(Operation::kPull, 2)) EXPECT_FALSE(request.header.get_gateway());
}

}  // namespace
}  // namespace chainps
