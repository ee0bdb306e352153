#include "base/containers.h"
#include "session/range_groups.h"
#include "unit/ring/test_maps.h"
#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

/// Also checks that each range is in one group, whose gateway is a member.
std::vector<RangeGroup> plan_diverted_groups(const ClusterMap& map, uint64_t client, bool coalesce,
                                             const std::vector<ServerId>& avoided_servers) {
  std::vector<RangeGroup> groups = divert_range_groups(
      map, ClientId{client}, coalesce, plan_range_groups(map, ClientId{client}, coalesce), avoided_servers);
  std::vector<int> group_counts(map.ranges.size());
  for (const RangeGroup& group : groups) {
    for (const uint32_t index : group.range_indexes) {
      EXPECT_TRUE(map.ranges[index].has_member(group.gateway));
      ++group_counts[index];
    }
  }
  EXPECT_THAT(group_counts, testing::Each(1));
  return groups;
}

TEST(DivertedGroups, AvoidingAServerCostsOneMessageAndFourNeighboursShareItsRanges) {
  const ClusterMap map = create_initial_map(make_servers(63), 63, 3);
  const ServerId avoided_server{10};
  std::map<ServerId, size_t> request_counts;
  constexpr size_t kClientCount = 1890;
  for (uint64_t client = 1; client <= kClientCount; ++client) {
    const std::vector<RangeGroup> groups = plan_diverted_groups(map, client, /*coalesce=*/true, {avoided_server});
    EXPECT_LE(groups.size(), plan_range_groups(map, ClientId{client}, /*coalesce=*/true).size() + 1);
    for (const RangeGroup& group : groups) request_counts[group.gateway] += group.range_indexes.size();
  }
  EXPECT_FALSE(request_counts.contains(avoided_server));
  EXPECT_THAT(request_counts, testing::Each(testing::Pair(testing::_, testing::Lt(kClientCount * 3 / 2))));
  EXPECT_EQ(std::ranges::count_if(request_counts, [](const auto& entry) { return entry.second > kClientCount; }), 4);
}

TEST(DivertedGroups, CoverTheRingForAnySetOfAvoidedServers) {
  for (const uint32_t range_count : {1U, 5U, 7U, 32U}) {
    const ClusterMap map = create_initial_map(make_servers(5), range_count, 3);
    for (uint64_t mask = 0; mask < 32; ++mask) {
      std::vector<ServerId> avoided_servers;
      for (size_t index = 0; index < map.servers.size(); ++index) {
        if ((mask >> index & 1) != 0) avoided_servers.push_back(map.servers[index].info.id);
      }
      for (const bool coalesce : {true, false}) {
        const std::vector<RangeGroup> groups = plan_diverted_groups(map, mask + 1, coalesce, avoided_servers);
        if (avoided_servers.size() >= 3) continue;
        for (const RangeGroup& group : groups) EXPECT_FALSE(contains_value(avoided_servers, group.gateway));
      }
    }
  }
}

TEST(DivertedGroups, ASoleMemberKeepsItsGroupAndTakesNoOther) {
  ClusterMap map = create_initial_map(make_servers(9), 9, 3);
  map.ranges[3].members.resize(1);
  const ServerId sole_member = map.ranges[3].members.front();
  const auto count_requests = [&](const std::vector<RangeGroup>& groups) {
    size_t count = 0;
    for (const RangeGroup& group : groups) count += group.gateway == sole_member ? group.range_indexes.size() : 0;
    return count;
  };
  for (uint64_t client = 1; client <= 27; ++client) {
    const size_t usual_count = count_requests(plan_diverted_groups(map, client, /*coalesce=*/true, {}));
    for (const ServerRecord& server : map.servers) {
      const size_t count = count_requests(plan_diverted_groups(map, client, /*coalesce=*/true, {server.info.id}));
      EXPECT_THAT(count, testing::AllOf(testing::Ge(1U), testing::Le(usual_count)));
    }
  }
}

/// The lower range has the chain s0, s1, s2.
class GatewayAdviceTest : public SessionTest {
 protected:
  void SetUp() override {
    SessionTest::SetUp();
    send_message("s2", MapNotice{});
  }

  /// Returns the server that receives a push to both ranges, or that of the lower range.
  std::string find_push_destination(const std::vector<uint64_t>& ids) {
    push_rows(ids, ++step_);
    const auto requests = answer_requests(Operation::kStage, ids.size());
    for (const Request& request : requests) EXPECT_EQ(request.address, requests[0].address);
    session_->flush(record_outcome());
    for (const auto& sent : transport_.take_frames(FrameType::kRequest))
      send_reply({sent, get_header<RequestHeader>(sent.frame)});
    return requests[0].address;
  }
  std::string find_gateway() { return find_push_destination({lower_id_, upper_id_}); }

  uint64_t step_ = 0;
};

TEST_F(GatewayAdviceTest, HoldsUntilItIsWithdrawn) {
  const std::string gateway = find_gateway();
  send_message(gateway, GatewayAdvice{10s});
  EXPECT_NE(find_gateway(), gateway);
  send_message(gateway, GatewayAdvice{});
  EXPECT_EQ(find_gateway(), gateway);
}

TEST_F(GatewayAdviceTest, ExpiresWithinTheMaximumDuration) {
  const std::string gateway = find_gateway();
  send_message(gateway, GatewayAdvice{Duration::max()});
  transport_.advance_time(GatewayAdvice::kMaxDuration - 1s);
  EXPECT_NE(find_gateway(), gateway);
  transport_.advance_time(1s);
  EXPECT_EQ(find_gateway(), gateway);
}

TEST_F(GatewayAdviceTest, EndsWithItsConnection) {
  const std::string gateway = find_gateway();
  send_message(gateway, GatewayAdvice{10s});
  transport_.break_connection(transport_.find_connection(gateway));
  transport_.advance_time(0s);
  find_push_destination({lower_id_});  // It connects again.
  send_message(gateway, MapNotice{});
  EXPECT_EQ(find_gateway(), gateway);
}

TEST_F(GatewayAdviceTest, ASingleRequestAvoidsTheHeadAndTheTail) {
  send_message("s0", GatewayAdvice{10s});
  EXPECT_NE(find_push_destination({lower_id_}), "s0");
  send_message("s0", GatewayAdvice{});
  send_message("s2", GatewayAdvice{10s});
  pull_rows({lower_id_});
  const Request request = take_request(Operation::kPull);
  EXPECT_NE(request.address, "s2");
  EXPECT_TRUE(request.header.get_gateway());
}

TEST_F(GatewayAdviceTest, ACommitNoticeAvoidsTheHead) {
  send_message("s0", GatewayAdvice{10s});
  push_rows({lower_id_}, 1);
  answer_requests(Operation::kStage, 1);
  transport_.advance_time(10ms);
  EXPECT_NE(transport_.take_frames(FrameType::kCommitNotice).at(0).address, "s0");
}

TEST_F(GatewayAdviceTest, ChangesNothingIfAllMembersGiveIt) {
  const std::string gateway = find_gateway();
  for (const char* address : {"s0", "s1", "s2"}) send_message(address, GatewayAdvice{10s});
  EXPECT_EQ(find_gateway(), gateway);
  EXPECT_EQ(find_push_destination({lower_id_}), "s0");
}

}  // namespace
}  // namespace chainps
