#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(SessionTest, ResumesAfterTheLastPushWithoutAnIncompletePredecessor) {
  start_session({.worker_name = "worker"});
  answer_open_request(6);
  const auto fences = take_requests(kFence, 2);
  send_reply(fences[0], ReplyCode::kOk, FenceReply{{3, 30}, {{4, 40, 2, 5}, {5, 50, 1, 2}, {6, 60, 1, 1}}});
  send_reply(fences[1], ReplyCode::kOk, FenceReply{{2, 20}, {{3, 30, 1, 4}, {4, 40, 3, 5}}});
  EXPECT_EQ(answer_requests(kResolve, 2)[1].header.commit, (Commit{4, 40}));
  EXPECT_EQ(session_->get_commit(), (Commit{4, 40}));
}

TEST_F(SessionTest, ReplacesAnOwnerNumberThatARangeRefuses) {
  start_session({});
  answer_open_request(6);
  const Request fence = take_requests(kFence, 2)[0];
  send_reply(fence, ReplyCode::kNoSession);
  EXPECT_EQ(answer_requests(kCloseSession, 2)[0].header.worker, fence.header.worker);
  answer_open_request(9);
  EXPECT_EQ(answer_requests(kFence, 2, FenceReply{})[0].header.worker, WorkerId{9 | kAnonymousWorkerBit});
  answer_requests(kResolve, 2);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

TEST_F(SessionTest, CloseFlushesBeforeItDeletesAnonymousRecords) {
  open_session({});
  push_rows({lower_id_}, 1);
  session_->close(record_outcome());
  push_rows({lower_id_}, 2);
  EXPECT_THAT(take_outcomes(), ElementsAre(StatusCode::kClosed));
  answer_requests(kStage, 1);
  answer_requests(kCommit, 1);
  answer_requests(kCloseSession, 2);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk, StatusCode::kOk));
  transport_.advance_time(1min);
  EXPECT_THAT(transport_.connections, IsEmpty());
}

TEST_F(SessionTest, SyncWaitsOnlyForFragmentsStagedBeforeIt) {
  session_->sync(record_outcome());
  const auto barriers = take_requests(kBarrier, 2);
  send_reply(barriers[0], ReplyCode::kOk, BarrierReply{kMaxLogIndex});
  send_reply(barriers[1], ReplyCode::kOk, BarrierReply{log_index_ - 1});
  EXPECT_THAT(outcomes_, IsEmpty());
  transport_.advance_time(10ms);
  log_index_ = log_index_ + 10;
  answer_requests(kBarrier, 1, BarrierReply{log_index_ - 1});
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

TEST_F(SessionTest, PullsAgainUnlessAFusedReplyHasCurrentRows) {
  const auto start_push_pull = [this](uint64_t step) {
    const std::vector<uint64_t> ids{lower_id_};
    output_.assign(1, -1);
    const PushPart push{&table_, ids, output_};
    const PullPart pull{&table_, ids, output_};
    const RangeIndex& ranges = *session_->get_range_index();
    PullPlan plan = plan_pull(ranges, {&pull, 1});
    plan.is_blocking = true;  // Only another thread's pull can overtake it.
    session_->push_pull(build_push(ranges, {&push, 1}), step, record_outcome(), std::move(plan), record_outcome());
    return take_request(kStage);
  };
  send_reply(start_push_pull(1));  // Without rows.
  answer_requests(kPull, 1, 5.0F);
  EXPECT_THAT(output_, ElementsAre(5));

  const Request fragment = start_push_pull(2);
  pull_rows({lower_id_});
  answer_requests(kPull, 1, 7.0F);
  log_index_ = log_index_ - 1;
  send_reply(fragment, ReplyCode::kOk, 6.0F);  // Older than the pull that has overtaken it.
  EXPECT_THAT(output_, ElementsAre(7));
  take_request(kPull);
}

TEST_F(SessionTest, TriesTheNextManagerAfterEachKindOfFailure) {
  start_session({});
  std::set<std::string> addresses;
  const auto take_attempt = [&] {
    transport_.advance_time(20ms);
    const auto sent = transport_.take_frames(FrameType::kOpenSessionRequest).at(0);
    addresses.insert(sent.address);
    return sent.connection;
  };
  transport_.break_connection(take_attempt(), CloseReason::kRefused);
  transport_.deliver_frame(take_attempt(),
                           encode_message(OpenSessionResponse{1, {StatusCode::kUnavailable, "no map"}}));
  EXPECT_THAT(session_->get_managers().describe_last_failure(), testing::HasSubstr("no map"));
  take_attempt();
  EXPECT_EQ(addresses.size(), 3U);
  transport_.advance_time(500ms);
  answer_open_request(6);
  take_requests(kFence, 2);
}

TEST_F(SessionTest, FailsWhenEveryManagerRejectsTheCredentials) {
  start_session({});
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THAT(outcomes_, IsEmpty());
    transport_.break_connection(transport_.connections.begin()->first, CloseReason::kUnauthenticated);
    transport_.advance_time(20ms);
  }
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kUnauthenticated));
}

}  // namespace
}  // namespace chainps
