#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;

class WriteOrderTest : public SessionTest {
 protected:
  void assign_row(const TableRecord& table, uint64_t id, uint64_t step) {
    const float value = 1;
    const PushPart part{&table, {&id, 1}, {&value, 1}, SectionKind::kAssign};
    session_->push(build_push(*session_->get_range_index(), {&part, 1}), step, record_outcome());
  }

  void pass_barriers(size_t count) { answer_requests(kBarrier, count, BarrierReply{kMaxLogIndex}); }
};

TEST_F(WriteOrderTest, StagesAfterTheEarlierFragmentsOfItsRangeAndCompletesOnceApplied) {
  assign_row(table_, lower_id_, 1);
  EXPECT_EQ(answer_requests(kBarrier, 1, BarrierReply{log_index_ - 1})[0].header.arc, map_.ranges[0].arc);
  expect_no_request();
  transport_.advance_time(5ms);
  pass_barriers(1);
  answer_requests(kStage, 1);
  const Request commit = take_request(kCommit);
  EXPECT_EQ(commit.header.commit, (Commit{1, 1}));
  EXPECT_THAT(outcomes_, IsEmpty());
  send_reply(commit);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

TEST_F(WriteOrderTest, WritesThatBeganDuringABarrierShareTheNextOne) {
  for (uint64_t step = 1; step <= 3; ++step) assign_row(table_, lower_id_, step);
  pass_barriers(1);
  const std::vector<FakeTransport::SentFrame> frames = transport_.take_frames(FrameType::kRequest);
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_EQ(get_header<RequestHeader>(frames[0].frame).operation, kStage);
  const Request barrier{frames[1], get_header<RequestHeader>(frames[1].frame)};
  ASSERT_EQ(barrier.header.operation, kBarrier);
  send_reply(barrier, ReplyCode::kOk, BarrierReply{kMaxLogIndex});
  take_requests(kStage, 2);
}

TEST_F(WriteOrderTest, GradientsDoNotOvertakeAWriteThatAwaitsItsBarrier) {
  assign_row(table_, lower_id_, 1);
  push_rows({upper_id_}, 2);
  pass_barriers(1);
  const std::vector<Request> fragments = take_requests(kStage, 2);
  EXPECT_EQ(fragments[0].header.step, 1U);
  EXPECT_EQ(fragments[1].header.step, 2U);
}

TEST_F(WriteOrderTest, ARecoveryCompletesAWriteWhoseCommitIsUnanswered) {
  assign_row(table_, lower_id_, 1);
  push_rows({upper_id_}, 2);
  pass_barriers(1);
  const std::vector<Request> fragments = take_requests(kStage, 2);
  send_reply(fragments[0]);
  take_request(kCommit);
  send_reply(fragments[1], ReplyCode::kStaleBallot, Ballot{.round = 100});
  answer_requests(kFence, 2, FenceReply{{1, 1}});
  EXPECT_THAT(outcomes_, IsEmpty());
  answer_requests(kResolve, 2);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
  EXPECT_EQ(take_request(kStage).header.step, 2U);
}

TEST_F(WriteOrderTest, ThePositionOfAQueueTakesOneRoundTrip) {
  const TableRecord positions{TableId{2}, {.name = "chainps.queue.1/positions", .dim = 1}};
  session_->add_table(positions);
  assign_row(positions, 0, 1);
  answer_requests(kStage, 1);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
  expect_no_request();
}

}  // namespace
}  // namespace chainps
