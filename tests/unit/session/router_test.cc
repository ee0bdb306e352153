#include <numeric>

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;
using RouterTest = SessionTest;

TEST_F(RouterTest, FetchesAnAnnouncedMapOnceAndResendsOnlyToChangedRanges) {
  push_rows({lower_id_, upper_id_}, 1);
  const Request original = take_requests(kStage, 2)[0];
  advance_epoch().members = {ServerId{2}, ServerId{3}};
  send_message("s1", MapNotice{map_.version});
  send_message("s2", MapNotice{map_.version});
  EXPECT_EQ(transport_.take_frames(FrameType::kMapRequest).size(), 1U);
  send_message("s1", MapUpdate{map_});

  const Request resent = take_request(kStage);
  EXPECT_EQ(resent.address, "s1");
  EXPECT_EQ(resent.header.epoch, map_.ranges[0].epoch);
  EXPECT_EQ(resent.header.sequence, original.header.sequence);
  EXPECT_EQ(get_header<RequestHeader>(original.frame).epoch, original.header.epoch) << "a sent frame was modified";
  EXPECT_EQ(session_->get_counters().retry_count, 1U);
}

TEST_F(RouterTest, ResendsAfterLosingTheConnectionToTheHeadOrTheTail) {
  pull_rows({upper_id_});
  take_request(kPull);
  for (const char* address : {"s1", "s0"}) {
    transport_.break_connection(transport_.find_connection(address));
    transport_.advance_time(10ms);
    EXPECT_EQ(take_request(kPull).address, "s1");
    EXPECT_NE(transport_.find_connection(address), ConnectionId{});
  }
}

TEST_F(RouterTest, RetriesAWrongRouteThatArrivesOnAnotherConnectionToTheHead) {
  map_ = make_test_map(4);
  start_session({.coalesce = false});
  answer_open_request(5);
  auto requests = take_requests(Operation::kFence, 4);
  ASSERT_EQ(requests[0].address, requests[1].address);
  requests[0].connection = requests[1].connection;
  send_reply(requests[0], ReplyCode::kWrongRoute, map_.version - 1);
  transport_.advance_time(10ms);
  EXPECT_EQ(take_request(Operation::kFence).header.request_id, requests[0].header.request_id);
}

TEST_F(RouterTest, BacksOffWhileARangeAnswersRetry) {
  pull_rows({lower_id_});
  for (int millisecond = 0; millisecond < 2000; ++millisecond) {
    for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
      send_reply({sent, get_header<RequestHeader>(sent.frame)}, ReplyCode::kRetry);
    }
    transport_.advance_time(1ms);
  }
  EXPECT_THAT(session_->get_counters().retry_count, testing::AllOf(testing::Gt(8U), testing::Lt(20U)));
}

TEST_F(RouterTest, RelaysRepliesThroughTheHeadUntilTheTailIsHeard) {
  pull_rows({lower_id_});
  EXPECT_EQ(take_request(kPull).header.flags, 0);
  transport_.advance_time(200ms);
  send_message("s0", MapNotice{map_.version});
  transport_.advance_time(600ms);
  EXPECT_EQ(answer_requests(kPull, 1, 0.0F)[0].header.get_gateway(), GatewayAddress{0});
  pull_rows({lower_id_});
  EXPECT_EQ(answer_requests(kPull, 1, 0.0F)[0].header.get_gateway(), GatewayAddress{0});
  send_message("s2", MapNotice{map_.version});
  pull_rows({lower_id_});
  EXPECT_EQ(take_request(kPull).header.flags, 0);
}

TEST_F(RouterTest, UsesAnotherMemberAsAGatewayUntilTheHeadIsHeard) {
  pull_rows({lower_id_});
  take_request(kPull);
  transport_.advance_time(200ms);
  EXPECT_EQ(transport_.take_frames(FrameType::kClientHeartbeat).size(), 3U);
  send_message("s2", MapNotice{map_.version});
  transport_.advance_time(600ms);
  const Request resent = answer_requests(kPull, 1, 0.0F)[0];
  EXPECT_EQ(resent.address, "s2");
  EXPECT_EQ(resent.header.get_gateway(), GatewayAddress{2});
  transport_.advance_time(1min);
  pull_rows({lower_id_});
  EXPECT_EQ(answer_requests(kPull, 1, 0.0F)[0].address, "s2");
  send_message("s0", MapNotice{map_.version});
  pull_rows({lower_id_});
  EXPECT_EQ(take_request(kPull).header.flags, 0);
}

TEST_F(RouterTest, PollsForAMapButQueuesNoDuplicateBehindABacklog) {
  pull_rows({lower_id_});
  transport_.connections.at(take_request(kPull).connection).queued_bytes = kMiB;
  transport_.advance_time(2s);
  expect_no_request();
  std::set<char> polled_roles;
  for (const auto& sent : transport_.take_frames(FrameType::kMapRequest)) polled_roles.insert(sent.address[0]);
  EXPECT_THAT(polled_roles, ElementsAre('m', 's'));
}

TEST_F(RouterTest, AStalledClientSendsLessTheMoreClientsTheServersReport) {
  struct Traffic {
    size_t poll_count;
    size_t refused_count;
  };
  const auto measure_stall = [&](uint64_t client_count) {
    client_count_ = client_count;
    transport_.take_frames(FrameType::kMapRequest);
    const CallId pull = pull_rows({lower_id_});
    size_t refused_count = 0;
    for (Duration time{}; time < 1s; time += 1ms) {
      for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
        send_reply({sent, get_header<RequestHeader>(sent.frame)}, ReplyCode::kRetry);
        ++refused_count;
      }
      transport_.advance_time(1ms);
    }
    session_->finish_call(pull, {});
    transport_.take_frames(FrameType::kRequest);
    return Traffic{transport_.take_frames(FrameType::kMapRequest).size(), refused_count};
  };
  const Traffic few = measure_stall(RetryBudget::kUnpacedClientCount);
  const Traffic many = measure_stall(16000);
  EXPECT_GE(few.refused_count, 9U);
  EXPECT_LE(many.refused_count, 4U);
  EXPECT_GE(few.poll_count, 2 * many.poll_count);

  pull_rows({lower_id_});
  take_request(kPull);
  advance_epoch();
  send_message("s1", MapUpdate{map_});
  EXPECT_EQ(take_request(kPull).header.epoch, map_.ranges[0].epoch) << "a new map must cause a resend at once";
}

TEST_F(RouterTest, QueuesNoDuplicateBehindTheBacklogOfItsSocket) {
  pull_rows({lower_id_});
  transport_.connections.at(take_request(kPull).connection).path.unsent_bytes = kMiB;
  transport_.advance_time(2s);
  expect_no_request();
}

class CongestedRouterTest : public RouterTest {
 protected:
  void answer_probes_for(Duration duration, Duration link_backlog) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      transport_.advance_time(10ms);
      for (const auto& probe : transport_.take_frames(FrameType::kClientHeartbeat))
        send_message(probe.address, MapNotice{map_.version, link_backlog});
    }
  }
};

TEST_F(CongestedRouterTest, ResendsOnlyOnceTheBacklogHasEnded) {
  pull_rows({lower_id_});
  take_request(kPull);
  answer_probes_for(3s, 100ms);
  expect_no_request();
  answer_probes_for(1400ms, 0ms);
  take_request(kPull);
}

TEST_F(CongestedRouterTest, ResendsARequestThatIsMuchOlderThanTheBacklog) {
  pull_rows({lower_id_});
  take_request(kPull);
  answer_probes_for(7900ms, 1s);
  expect_no_request();
  answer_probes_for(1s, 1s);
  take_request(kPull);
}

TEST_F(CongestedRouterTest, RepeatsARefusedRequestAfterTheBacklog) {
  pull_rows({lower_id_});
  const Request request = take_request(kPull);
  answer_probes_for(200ms, 100ms);
  send_reply(request, ReplyCode::kRetry);
  transport_.advance_time(300ms);
  expect_no_request();
  transport_.advance_time(10ms);
  take_request(kPull);
}

TEST_F(RouterTest, DividesAPullAfterASplit) {
  pull_rows({find_id(1), find_id(0), find_id(1)});
  const Request original = take_request(kPull);
  EXPECT_EQ(count_rows(original.frame), 2U);
  send_message("s0", MapUpdate{make_test_map(4)});
  const auto halves = take_requests(kPull, 2);
  send_reply(original, ReplyCode::kOk, uint64_t{0});
  send_reply(halves[0], ReplyCode::kOk, 10.0F);
  EXPECT_THAT(outcomes_, IsEmpty());
  send_reply(halves[1], ReplyCode::kOk, 11.0F);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
  EXPECT_THAT(output_, ElementsAre(11, 10, 11));
}

TEST_F(RouterTest, CommitsOnTheHalfOfASplitThatThePendingPullMisses) {
  push_rows({find_id(0), find_id(1)}, 1);
  answer_requests(kStage, 1);
  pull_rows({find_id(0)});
  take_request(kPull);
  map_ = make_test_map(4);
  send_message("s0", MapUpdate{map_});
  answer_requests(kPull, 1, 0.0F);
  transport_.advance_time(100ms);
  EXPECT_THAT(take_commit_notice().ranges, ElementsAre(map_.ranges[1].id));
}

TEST_F(RouterTest, CommitsOnAMergedRangeWhatOnlyItsLastPartHasStaged) {
  send_message("s0", MapUpdate{make_test_map(4)});
  push_rows({find_id(1)}, 1);
  answer_requests(kStage, 1);
  map_.version = MapVersion{5};
  map_.lineage.assign(5, 1);
  for (RangeConfig& range : map_.ranges) {
    range.epoch = Epoch{5};
    range.merge_version = map_.version;
  }
  send_message("s0", MapUpdate{map_});
  session_->flush(record_outcome());
  const RequestHeader commit = take_request(kCommit).header;
  EXPECT_EQ(commit.arc, map_.ranges[0].arc);
  EXPECT_EQ(commit.commit.step, 1);
}

TEST_F(RouterTest, CreatesAnUnknownTableAndRepeatsTheRequest) {
  pull_rows({lower_id_});
  send_reply(take_request(kPull), ReplyCode::kUnknownTable, std::vector{table_.id});
  const Request creation = answer_requests(kCreateTable, 1)[0];
  EXPECT_EQ(decode_value<TableRecord>(get_body<RequestHeader>(creation.frame)), table_);
  answer_requests(kPull, 1, 3.0F);
  EXPECT_THAT(output_, ElementsAre(3));
}

TEST_F(RouterTest, RejectsAPullReplyWithAnOldIndexOrAWrongSize) {
  pull_rows({lower_id_});
  log_index_ = log_index_ - 1;
  answer_requests(kPull, 1, 3.0F);
  ++log_index_;
  transport_.advance_time(10ms);
  const Request truncated = answer_requests(kPull, 1)[0];
  EXPECT_FALSE(transport_.connections.contains(truncated.connection));
  EXPECT_THAT(output_, ElementsAre(-1));
  transport_.advance_time(10ms);
  answer_requests(kPull, 1, 4.0F);
  EXPECT_THAT(output_, ElementsAre(4));
}

TEST_F(RouterTest, WritesNoOutputAfterCancellation) {
  session_->finish_call(pull_rows({lower_id_}), {StatusCode::kCancelled});
  answer_requests(kPull, 1, 3.0F);
  EXPECT_THAT(output_, ElementsAre(-1));
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kCancelled));
}

TEST_F(RouterTest, BoundsTheBytesThatALargePullRequests) {
  table_.spec.dim = 1024;
  std::vector<uint64_t> ids(10'000);
  std::iota(ids.begin(), ids.end(), 0);
  pull_rows(ids);
  for (const Request& request : take_requests(kPull, 66)) EXPECT_LE(count_rows(request.frame), 63U);
}

TEST_F(RouterTest, ReportsALostRangeAndStillReadsTheOthers) {
  push_rows({lower_id_}, 1);
  take_request(kStage);
  RangeConfig& range = advance_epoch();
  range.members.clear();
  range.is_lost = true;
  send_message("s1", MapUpdate{map_});
  pull_rows({lower_id_});
  transport_.advance_time(10ms);
  pull_rows({upper_id_});
  answer_requests(kPull, 1, 0.0F);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kDataLoss, StatusCode::kDataLoss, StatusCode::kOk));
}

TEST_F(RouterTest, StopsWhenAServerBelongsToAnotherCluster) {
  pull_rows({lower_id_});
  send_message("s0", ConnectionError{{StatusCode::kWrongCluster, "restored"}});
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kWrongCluster));
}

TEST_F(RouterTest, IgnoresTheMapOfAClusterThatItsOwnHasReplaced) {
  ClusterMap other_map = map_;
  other_map.cluster_id = ClusterId{77};
  map_.origin.replaced_clusters = {other_map.cluster_id};
  ++map_.version;
  pull_rows({lower_id_});
  send_message("s0", MapUpdate{map_});
  send_message("s0", MapUpdate{other_map});
  EXPECT_THAT(outcomes_, ElementsAre());
  other_map.cluster_id = ClusterId{78};
  send_message("s0", MapUpdate{other_map});
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kWrongCluster));
}

TEST_F(RouterTest, UsesOneConnectionPerRangeOnlyWithoutCoalescing) {
  map_ = make_test_map(8);
  for (const bool coalesce : {true, false}) {
    start_session({.coalesce = coalesce});
    answer_open_request(6);
    std::set<ConnectionId> connections;
    for (const Request& request : take_requests(kFence, 8)) {
      connections.insert(request.connection);
      EXPECT_EQ(transport_.connections.at(request.connection).mode == SendMode::kBatched, coalesce);
    }
    EXPECT_EQ(connections.size(), coalesce ? 2U : 8U);
    EXPECT_EQ(transport_.connections.size(), connections.size() + 2) << "the manager, and s2, which heads no range";
  }
}

TEST_F(RouterTest, SharesAConnectionAfterAFailoverAndLaterOpensOnePerRange) {
  open_session({.worker_name = "worker", .coalesce = false, .group_ranges = false});
  advance_epoch().members = {ServerId{2}, ServerId{3}};
  send_message("s1", MapUpdate{map_});
  for (const bool is_shared : {true, true, false}) {
    // The second pull has started a handshake, without waiting for it.
    if (!is_shared) transport_.deliver_frame(transport_.connections.rbegin()->first, encode_message(MapNotice{}));
    pull_rows({lower_id_, upper_id_});
    const auto requests = answer_requests(kPull, 2, 0.0F);
    EXPECT_EQ(requests[0].connection == requests[1].connection, is_shared);
    transport_.advance_time(2s);
  }
}

TEST_F(RouterTest, GroupsRangesAndPermitsPollingOnlyWhileServersReportEnoughClients) {
  open_session({.worker_name = "worker", .shared_client_count = 8});
  for (const uint64_t client_count : {7, 8, 7}) {
    client_count_ = client_count;
    for (const char* server : {"s0", "s1", "s2"}) send_message(server, MapNotice{});
    pull_rows({lower_id_});
    answer_requests(kPull, 1, 0.0F);

    pull_rows({lower_id_, upper_id_});
    const auto requests = answer_requests(kPull, 2, 0.0F);
    EXPECT_EQ(requests[0].connection == requests[1].connection, client_count == 8);
    EXPECT_EQ(transport_.last_row_bytes > 0, client_count == 8);
  }
}

TEST_F(RouterTest, AStepFiresNoTimer) {
  transport_.advance_time(1min);
  transport_.fired_timer_count = 0;
  push_rows({lower_id_, upper_id_}, 1);
  EXPECT_EQ(transport_.pending_request_count, 2U);
  answer_requests(Operation::kStage, 2);
  pull_rows({lower_id_, upper_id_});
  transport_.advance_time(10ms);
  answer_requests(kPull, 2, 0.0F);
  transport_.advance_time(1min);
  EXPECT_EQ(transport_.fired_timer_count, 0U);
  EXPECT_EQ(transport_.pending_request_count, 0U);
}

TEST_F(RouterTest, AsksTheLastServerThatRepliedForTheNextMap) {
  pull_rows({lower_id_});
  const Request answered = answer_requests(kPull, 1, 0.0F)[0];
  pull_rows({upper_id_});
  transport_.advance_time(60ms);
  const auto polls = transport_.take_frames(FrameType::kMapRequest);
  ASSERT_EQ(polls.size(), 1U);
  EXPECT_EQ(polls[0].connection, answered.connection);
}

TEST_F(RouterTest, ALateReplyDoesNotPostponeTheSubscriptionOfAStalledRequest) {
  push_rows({lower_id_, upper_id_}, 1);
  transport_.advance_time(40ms);
  send_reply(take_requests(kStage, 2)[0]);
  transport_.advance_time(10ms);
  EXPECT_EQ(transport_.take_frames(FrameType::kMapRequest).size(), 1U);
}

TEST_F(RouterTest, AStalledClientSubscribesAgainOnReceivingAMap) {
  pull_rows({lower_id_});
  transport_.advance_time(60ms);
  transport_.take_frames(FrameType::kMapRequest);
  for (const size_t expected_count : {1, 0}) {
    advance_epoch();
    send_message("s1", MapUpdate{map_});
    EXPECT_EQ(transport_.take_frames(FrameType::kMapRequest).size(), expected_count);
  }
}

TEST_F(RouterTest, PollsOnlyTheServersThatAnswerTheirProbes) {
  pull_rows({lower_id_});
  transport_.advance_time(110ms);
  send_message("s1", MapNotice{map_.version});
  send_message("s2", MapNotice{map_.version});
  pull_rows({upper_id_});
  transport_.advance_time(150ms);
  send_message("s2", MapNotice{map_.version});
  transport_.take_frames(FrameType::kMapRequest);
  transport_.advance_time(200ms);
  std::set<std::string> polled_servers;
  for (const auto& sent : transport_.take_frames(FrameType::kMapRequest)) {
    if (sent.address.starts_with("s")) polled_servers.insert(sent.address);
  }
  EXPECT_THAT(polled_servers, ElementsAre("s2"));
}

TEST_F(RouterTest, StopsPollingAndProbingOnceAHighLatencyIsUsual) {
  std::vector<size_t> frame_counts;
  for (int index = 0; index < 10; ++index) {
    pull_rows({lower_id_});
    transport_.advance_time(200ms);
    answer_requests(kPull, 1, 0.0F);
    frame_counts.push_back(transport_.take_frames(FrameType::kMapRequest).size() +
                           transport_.take_frames(FrameType::kClientHeartbeat).size());
  }
  EXPECT_GT(frame_counts.front(), 0U);
  EXPECT_EQ(frame_counts.back(), 0U);
}

TEST_F(RouterTest, ProbesAFewPeersAtATimeWhenEveryRequestIsOverdue) {
  constexpr uint64_t kServerCount = 64;
  map_ = make_test_map(kServerCount);
  map_.servers.clear();
  for (uint64_t index = 0; index < kServerCount; ++index) {
    map_.servers.push_back({{.id = ServerId{index + 1}, .address = "s" + std::to_string(index)}});
    map_.ranges[index].members = {ServerId{index + 1}};
  }
  start_session({});
  answer_open_request(5);
  take_requests(kFence, kServerCount);

  transport_.advance_time(200ms);
  size_t probe_count = 0;
  for (int round = 0; round < 5; ++round) {
    const auto probes = transport_.take_frames(FrameType::kClientHeartbeat);
    EXPECT_LE(probes.size(), 10U);
    probe_count += probes.size();
    for (const auto& probe : probes) send_message(probe.address, MapNotice{map_.version});
    transport_.advance_time(50ms);
  }
  EXPECT_EQ(probe_count, 50U) << "each answer permits another probe";
}

TEST_F(RouterTest, RequestsTheNextMapWhenAnIdleConnectionCloses) {
  transport_.break_connection(transport_.find_connection("s0"));
  transport_.advance_time(1ms);
  EXPECT_EQ(transport_.take_frames(FrameType::kMapRequest).size(), 1U);
}

}  // namespace
}  // namespace chainps
