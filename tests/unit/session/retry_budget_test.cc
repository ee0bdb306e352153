#include "wire/retry_budget.h"

#include <set>

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::IsEmpty;
using RetryBudgetTest = SessionTest;

TEST_F(RetryBudgetTest, HeartbeatsStayRareAmongManyClientsAlsoWhenTheirConnectionsBreak) {
  for (const uint64_t client_count : {5 * RetryBudget::kUnpacedClientCount, int64_t{1}}) {
    client_count_ = client_count;
    pull_rows({lower_id_});
    answer_requests(kPull, 1, 0.0F);
  }
  push_rows({lower_id_}, 1);
  transport_.advance_time(1s);
  transport_.take_frames(FrameType::kClientHeartbeat);  // The router's probes.
  transport_.advance_time(kOwnerSilenceTimeout);
  EXPECT_THAT(transport_.take_frames(FrameType::kClientHeartbeat), IsEmpty());
  transport_.advance_time(kOwnerSilenceTimeout);
  EXPECT_EQ(transport_.take_frames(FrameType::kClientHeartbeat).size(), 3U);
}

class ManyClientsTest : public SessionTest {
 protected:
  void SetUp() override {
    client_count_ = 5 * RetryBudget::kUnpacedClientCount;
    SessionTest::SetUp();
  }

  size_t count_map_requests() { return transport_.take_frames(FrameType::kMapRequest).size(); }
};

TEST_F(ManyClientsTest, FetchesABurstOfAnnouncedMapsOneAtATime) {
  advance_epoch();
  const ClusterMap first_map = map_;
  for (int index = 0; index < 8; ++index) {
    send_message(index == 0 ? "s1" : "s2", MapNotice{map_.version + index});
    transport_.advance_time(10ms);
  }
  EXPECT_EQ(count_map_requests(), 1U);

  send_message("s1", MapUpdate{first_map});
  transport_.advance_time(150ms);
  const auto requests = transport_.take_frames(FrameType::kMapRequest);
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_EQ(requests[0].address, "s2");
  EXPECT_EQ(decode_message<MapRequest>(requests[0].frame).value().known_version, first_map.version);

  transport_.advance_time(1s);
  EXPECT_GE(count_map_requests(), 3U) << "the announcer may have failed";
}

TEST_F(ManyClientsTest, AClientWithSlowRepliesAsksForMapsOncePerLatency) {
  for (int index = 0; index < 30; ++index) {
    pull_rows({lower_id_});
    transport_.advance_time(800ms);
    answer_requests(kPull, 1, 0.0F);
  }
  count_map_requests();
  send_message("s1", MapNotice{map_.version + 1});
  transport_.advance_time(4s);
  EXPECT_THAT(count_map_requests(), testing::AllOf(testing::Ge(3U), testing::Le(5U)));
}

TEST_F(ManyClientsTest, ResendsTheRequestsOfChangedRangesAsGroups) {
  for (const char* server : {"s0", "s1", "s2"}) send_message(server, MapNotice{});
  pull_rows({lower_id_, upper_id_});
  take_requests(kPull, 2);
  advance_epoch();
  ++map_.ranges[1].epoch;
  send_message("s1", MapUpdate{map_});
  const auto requests = answer_requests(kPull, 2, 0.0F);
  EXPECT_EQ(requests[0].connection, requests[1].connection);
  EXPECT_EQ(take_outcomes(), std::vector{StatusCode::kOk});
}

/// One range on each of 64 servers, whose session awaits the replies to its second request to each.
class ManyRangesTest : public ManyClientsTest {
 protected:
  static constexpr uint64_t kServerCount = 64;
  static constexpr size_t kQuota = 3 * RetryQuota::kFailedServerCount;

  void SetUp() override {
    client_count_ = 5 * RetryBudget::kUnpacedClientCount;
    map_ = make_test_map(kServerCount);
    map_.servers.clear();
    for (uint64_t index = 0; index < kServerCount; ++index) {
      map_.servers.push_back({{.id = ServerId{index + 1}, .address = "s" + std::to_string(index)}});
      map_.ranges[index].members = {map_.ring.emplace_back(ServerId{index + 1})};
    }
    start_session({});
    answer_open_request(5);
    answer_requests(kFence, kServerCount, FenceReply{});
    pending_requests_ = take_requests(kResolve, kServerCount);
  }

  std::vector<Request> pending_requests_;
};

TEST_F(ManyRangesTest, AStalledClientSendsFewDuplicatesAndProbesButInTimeRepeatsEveryRequest) {
  std::set<RangeId> repeated_ranges;
  size_t probe_count = 0;
  for (int round = 1; round <= 800; ++round) {
    transport_.advance_time(10ms);
    for (const auto& probe : transport_.take_frames(FrameType::kClientHeartbeat)) {
      send_message(probe.address, MapNotice{map_.version});
      ++probe_count;
    }
    for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
      repeated_ranges.insert(get_header<RequestHeader>(sent.frame).range);
      send_reply({sent, get_header<RequestHeader>(sent.frame)});
    }
    ASSERT_LE(std::max(probe_count, repeated_ranges.size()), kQuota * (1 + round / 100));
  }
  EXPECT_EQ(repeated_ranges.size(), kServerCount);
}

TEST_F(ManyRangesTest, RequestsOfAnOldEpochWaitForTheAnnouncedMap) {
  advance_epoch();
  for (RangeConfig& range : map_.ranges) range.epoch = map_.ranges[0].epoch;
  for (const Request& request : pending_requests_) send_reply(request, ReplyCode::kWrongRoute, map_.version);
  transport_.advance_time(900ms);
  take_requests(kResolve, kQuota);
  send_message("s1", MapUpdate{map_});
  take_requests(kResolve, kServerCount);
}

}  // namespace
}  // namespace chainps
