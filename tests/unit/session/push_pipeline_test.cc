#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;
using PushPipelineTest = SessionTest;

TEST_F(PushPipelineTest, AcknowledgesInOrderOnceEveryFragmentIsStaged) {
  push_rows({lower_id_, upper_id_}, 10);
  push_rows({lower_id_}, 20);
  const auto stages = take_requests(kStage, 3);
  send_reply(stages[2]);
  send_reply(stages[0]);
  EXPECT_THAT(outcomes_, IsEmpty());
  send_reply(stages[1]);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk, StatusCode::kOk));
  EXPECT_EQ(session_->get_commit(), (Commit{2, 20}));
}

TEST_F(PushPipelineTest, LimitsThePushesInFlight) {
  for (uint64_t step = 1; step <= kMaxPendingPushes + 2; ++step) push_rows({lower_id_}, step);
  send_reply(take_requests(kStage, kMaxPendingPushes)[0]);
  const RequestHeader next = take_request(kStage).header;
  EXPECT_EQ(next.sequence, kMaxPendingPushes + 1);
  EXPECT_EQ(next.commit, (Commit{1, 1}));
}

TEST_F(PushPipelineTest, SendsTheCommitAloneOnlyWhereNoRequestCarriesIt) {
  push_rows({lower_id_, upper_id_}, 1);
  answer_requests(kStage, 2);
  pull_rows({lower_id_});
  const Request pull = take_request(kPull);
  EXPECT_EQ(pull.header.commit, (Commit{1, 1}));
  transport_.advance_time(2ms);
  EXPECT_THAT(take_commit_notice().ranges, ElementsAre(map_.ranges[1].id));
  send_reply(pull, ReplyCode::kOk, 0.0F);
  transport_.advance_time(600ms);
  EXPECT_EQ(answer_requests(kCommit, 1)[0].header.arc, map_.ranges[1].arc);
  transport_.advance_time(1min);
  expect_no_request();
}

TEST_F(PushPipelineTest, SendsTheCommitIfTheRequestThatCarriesItIsCancelled) {
  push_rows({lower_id_}, 1);
  answer_requests(kStage, 1);
  const CallId pull = pull_rows({lower_id_});
  transport_.advance_time(10ms);
  take_request(kPull);
  session_->finish_call(pull, {StatusCode::kCancelled});
  transport_.advance_time(100ms);
  EXPECT_EQ(take_commit_notice().commit, (Commit{1, 1}));
}

TEST_F(PushPipelineTest, APauseBetweenStepsCostsOneNoticeAndNoRequest) {
  for (uint64_t step = 1; step <= 5; ++step) {
    push_rows({lower_id_, upper_id_}, step);
    answer_requests(kStage, 2);
    transport_.advance_time(200ms);
    const CommitNotice notice = take_commit_notice();
    EXPECT_EQ(notice.commit, (Commit{step, step}));
    EXPECT_EQ(notice.ranges.size(), 2U);
  }
  expect_no_request();
}

TEST_F(PushPipelineTest, EachRangeHasItsOwnWindowOfFragments) {
  std::vector<uint64_t> ids;
  for (uint64_t id = 0, counts[2] = {}; ids.size() < 2 * 10; ++id) {
    if (counts[get_ring_position(table_.id, id) >> 63]++ < 10) ids.push_back(id);
  }
  push_rows(ids, 1, /*fragment_bytes=*/1);
  const std::vector<Request> requests = take_requests(kStage, 2 * 8);
  for (const size_t first : {8, 0}) {
    EXPECT_THAT(take_outcomes(), testing::IsEmpty());
    for (size_t index = first; index < first + 8; ++index) send_reply(requests[index]);
    for (const Request& request : answer_requests(kStage, 2)) EXPECT_EQ(request.header.arc, requests[first].header.arc);
  }
  EXPECT_EQ(take_outcomes(), std::vector{StatusCode::kOk});
}

TEST_F(PushPipelineTest, PushesShareTheWindowOfARangeAndEachRefusalHalvesIt) {
  std::vector<uint64_t> ids;
  for (uint64_t id = 0; ids.size() < 10; ++id) {
    if (get_ring_position(table_.id, id) >> 63 == 0) ids.push_back(id);
  }
  for (uint64_t step = 1; step <= 3; ++step) push_rows(ids, step, /*fragment_bytes=*/1);
  const std::vector<Request> requests = take_requests(kStage, 8);
  for (const Request& request : requests) send_reply(request, ReplyCode::kRetry);
  transport_.advance_time(10ms);
  answer_requests(kStage, 8);
  EXPECT_EQ(answer_requests(kStage, 1)[0].header.sequence, 1U);
}

TEST_F(PushPipelineTest, RepeatsNoFragmentThatWaitsAtItsHeadAndOrdersTheNextPush) {
  push_rows({lower_id_}, 1);
  const Request stage = take_request(kStage);
  EXPECT_FALSE(stage.header.get_push_start_time());
  for (int count = 0; count < 10; ++count) {
    send_reply(stage, ReplyCode::kLaterPush, Duration{});
    transport_.advance_time(kQueueNoticeInterval);
    for (const auto& sent : transport_.take_frames(FrameType::kRequest))
      EXPECT_NE(get_header<RequestHeader>(sent.frame).operation, kStage);
  }
  push_rows({lower_id_}, 2);
  EXPECT_TRUE(take_request(kStage).header.get_push_start_time());
}

TEST_F(PushPipelineTest, APushHasAStartTimeWhileAnEarlierOneWithOneIsPending) {
  push_rows({lower_id_}, 1);
  const Request stage = take_request(kStage);
  send_reply(stage, ReplyCode::kLaterPush, Duration{});
  send_reply(stage);
  transport_.advance_time(2 * kQueueNoticeInterval - 10ms);
  transport_.take_frames(FrameType::kRequest);
  push_rows({lower_id_}, 2);
  transport_.advance_time(20ms);
  push_rows({lower_id_}, 3);
  for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
    const Request request{sent, get_header<RequestHeader>(sent.frame)};
    EXPECT_EQ(request.header.get_push_start_time().has_value(), request.header.operation == kStage);
    send_reply(request);
  }
  EXPECT_EQ(take_outcomes(), std::vector(3, StatusCode::kOk));
  push_rows({lower_id_}, 4);
  EXPECT_FALSE(take_request(kStage).header.get_push_start_time());
}

/// Returns enough ids of the lower range for a fragment that is worth announcing.
std::vector<uint64_t> list_lower_ids(TableId table) {
  std::vector<uint64_t> ids;
  for (uint64_t id = 0; ids.size() < 300; ++id) {
    if (get_ring_position(table, id) >> 63 == 0) ids.push_back(id);
  }
  return ids;
}

TEST_F(PushPipelineTest, TheWindowStartsWithOneFragmentAndDoubles) {
  for (uint64_t step = 1; step <= 15; ++step) push_rows(list_lower_ids(table_.id), step);
  for (const size_t count : {1, 2, 4, 8}) answer_requests(kStage, count);
  EXPECT_EQ(take_outcomes(), std::vector(15, StatusCode::kOk));
}

TEST_F(PushPipelineTest, AfterADeferralSendsPayloadsOnlyOnRequest) {
  push_rows(list_lower_ids(table_.id), 1);
  const Request stage = take_request(kStage);
  send_reply(stage, ReplyCode::kDeferred);
  transport_.advance_time(kQueueNoticeInterval);
  expect_no_request();
  send_reply(stage, ReplyCode::kSendFragment);
  send_reply(stage, ReplyCode::kSendFragment);
  answer_requests(kStage, 1);

  push_rows(list_lower_ids(table_.id), 2);
  const Request announcement = take_request(Operation::kAnnounceFragment);
  EXPECT_TRUE(announcement.header.get_push_start_time());
  send_reply(announcement, ReplyCode::kSendFragment);
  EXPECT_EQ(answer_requests(kStage, 1)[0].header.sequence, 2U);
  EXPECT_EQ(take_outcomes(), std::vector(2, StatusCode::kOk));
}

TEST_F(PushPipelineTest, AnnouncesOnlyTheFragmentThatWasRefused) {
  push_rows(list_lower_ids(table_.id), 1);
  send_reply(take_request(kStage), ReplyCode::kRetry);
  transport_.advance_time(10ms);
  send_reply(take_request(Operation::kAnnounceFragment), ReplyCode::kSendFragment);
  answer_requests(kStage, 1);
  push_rows(list_lower_ids(table_.id), 2);
  answer_requests(kStage, 1);
}

TEST_F(PushPipelineTest, CommitsSeveralFragmentsByRequestAlthoughASmallPushFollows) {
  push_rows({find_id(0), find_id(1)}, 1, /*fragment_bytes=*/1);
  push_rows({lower_id_}, 2);
  answer_requests(kStage, 3);
  transport_.advance_time(10ms);
  EXPECT_EQ(take_request(kCommit).header.commit, (Commit{2, 2}));
}

TEST_F(PushPipelineTest, FailsARefusedPushAfterRecoveryAndResendsLaterOnes) {
  push_rows({lower_id_, upper_id_}, 1);
  push_rows({lower_id_}, 2);
  const auto stages = take_requests(kStage, 3);
  send_reply(stages[1], ReplyCode::kInvalidRequest, std::string("invalid"));
  const auto fences = take_requests(kFence, 2);
  send_reply(fences[0], ReplyCode::kOk, FenceReply{{}, {{1, 1, 1, 2}, {2, 2, 1, 1}}});
  send_reply(fences[1], ReplyCode::kOk, FenceReply{});
  EXPECT_THAT(outcomes_, IsEmpty());
  EXPECT_EQ(answer_requests(kResolve, 2)[0].header.commit, Commit{});
  EXPECT_THAT(take_outcomes(), ElementsAre(StatusCode::kInvalidArgument));

  const Request resent = take_request(kStage);
  EXPECT_EQ(resent.header.sequence, 1U);
  EXPECT_GT(resent.header.ballot, stages[2].header.ballot);
  send_reply(stages[0]);  // Delayed replies of the previous ballot, one with the reused sequence.
  send_reply(stages[2]);
  EXPECT_THAT(outcomes_, IsEmpty());
  send_reply(resent);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
  EXPECT_EQ(session_->get_commit(), (Commit{1, 2}));
}

TEST_F(PushPipelineTest, AppliesOnlyThePushesBeforeAFailedOneIfItStopsThere) {
  open_session({.stops_at_failed_push = true});
  for (uint64_t step = 1; step <= 3; ++step) push_rows({lower_id_}, step);
  send_reply(take_requests(kStage, 3)[1], ReplyCode::kInvalidRequest, std::string("invalid"));
  answer_requests(kFence, 2, FenceReply{});
  answer_requests(kResolve, 2);
  push_rows({lower_id_}, 4);
  EXPECT_EQ(answer_requests(kStage, 1)[0].header.step, 1U);
  push_rows({lower_id_}, 5);
  expect_no_request();
  constexpr StatusCode kRefused = StatusCode::kInvalidArgument;
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk, kRefused, kRefused, kRefused, kRefused));
  EXPECT_EQ(session_->get_commit(), (Commit{1, 1}));
}

TEST_F(PushPipelineTest, RepeatsPushesThatCompetedForMemoryOneAtATime) {
  push_rows({lower_id_}, 1);
  push_rows({lower_id_}, 2);
  const auto refuse_request = [&](const Request& stage) {
    send_reply(stage, ReplyCode::kMemoryLimit, std::string("full"));
    answer_requests(kFence, 2, FenceReply{});
    answer_requests(kResolve, 2);
  };
  refuse_request(take_requests(kStage, 2)[1]);
  refuse_request(take_request(kStage));
  EXPECT_THAT(take_outcomes(), ElementsAre(StatusCode::kResourceExhausted));
  EXPECT_EQ(answer_requests(kStage, 1)[0].header.step, 2U);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

TEST_F(PushPipelineTest, AcknowledgesARefusedPushThatRecoveryFindsComplete) {
  push_rows({lower_id_, upper_id_}, 7);
  send_reply(take_requests(kStage, 2)[0], ReplyCode::kMemoryLimit, std::string("full"));
  answer_requests(kFence, 2, FenceReply{{}, {{1, 7, 1, 2}}});
  EXPECT_EQ(answer_requests(kResolve, 2)[0].header.commit, (Commit{1, 7}));
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

TEST_F(PushPipelineTest, ResendsAfterBeingFencedOnlyOnceEveryRangeHasResolved) {
  const Ballot manager_ballot{9, ClientId{kToolClientBit}};
  push_rows({lower_id_}, 1);
  send_reply(take_request(kStage), ReplyCode::kStaleBallot, manager_ballot);
  for (const Request& fence : take_requests(kFence, 2)) send_reply(fence, ReplyCode::kStaleBallot, manager_ballot);
  transport_.advance_time(50ms);
  EXPECT_GT(answer_requests(kFence, 2, FenceReply{})[0].header.ballot, manager_ballot);
  const auto resolves = take_requests(kResolve, 2);
  send_reply(resolves[0]);
  expect_no_request();
  send_reply(resolves[1]);
  answer_requests(kStage, 1);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

TEST_F(PushPipelineTest, StopsWhenSuperseded) {
  push_rows({lower_id_}, 1);
  send_reply(take_request(kStage), ReplyCode::kStaleBallot, Ballot{2});
  send_reply(take_requests(kFence, 2)[0], ReplyCode::kSuperseded);
  pull_rows({lower_id_});
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kSuperseded, StatusCode::kSuperseded));
  EXPECT_THAT(transport_.connections, IsEmpty());
}

TEST_F(PushPipelineTest, SendsHeartbeatsOnlyWhileAPushIsStalled) {
  push_rows({lower_id_}, 1);
  const Request stage = take_request(kStage);
  transport_.advance_time(200ms);
  EXPECT_EQ(transport_.take_frames(FrameType::kClientHeartbeat).size(), 3U) << "the router's probes";
  transport_.advance_time(kOwnerSilenceTimeout / 2 - 200ms);
  EXPECT_EQ(transport_.take_frames(FrameType::kClientHeartbeat).size(), 3U);
  transport_.take_frames(FrameType::kRequest);
  send_reply(stage);
  pull_rows({lower_id_});
  answer_requests(kPull, 1, 0.0F);
  transport_.advance_time(kOwnerSilenceTimeout);
  EXPECT_THAT(transport_.take_frames(FrameType::kClientHeartbeat), IsEmpty());
}

TEST_F(PushPipelineTest, RangeAtomicityNeedsNeitherCommitNorRecovery) {
  open_session({.atomicity = Atomicity::kRange});
  push_rows({lower_id_, upper_id_}, 1);
  const auto stages = take_requests(kStage, 2);
  EXPECT_EQ(stages[0].header.flags, kApplyOnArrival);
  send_reply(stages[0], ReplyCode::kMemoryLimit, std::string("full"));
  send_reply(stages[1], ReplyCode::kMemoryLimit, std::string("full"));
  EXPECT_EQ(session_->get_commit(), Commit{}) << "no range has recorded the sequence yet";
  EXPECT_EQ(answer_requests(kStage, 1)[0].header.sequence, 1U);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kResourceExhausted));
  transport_.advance_time(1s);
  expect_no_request();
}

}  // namespace
}  // namespace chainps
