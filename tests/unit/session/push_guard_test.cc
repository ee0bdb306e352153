#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;

class PushGuardTest : public SessionTest {
 protected:
  void SetUp() override {
    SessionTest::SetUp();
    guard_->table = table_.id;
    guard_->id = upper_id_;
    guard_->expected_values = {7};
  }

  void push_guarded_row(uint64_t step) {
    const std::vector<uint64_t> ids{lower_id_};
    const std::vector<float> values{1};
    const PushPart part{&table_, ids, values};
    session_->push(build_push(*session_->get_range_index(), {&part, 1}), step, record_outcome(), guard_);
  }

  /// Sends a guarded push, which another worker's recovery then drops.
  void fence_guarded_push() {
    push_guarded_row(1);
    answer_requests(kPull, 1, 7.0F);
    send_reply(take_request(kStage), ReplyCode::kStaleBallot, Ballot{.round = 100});
    answer_requests(kFence, 2, FenceReply{});
    answer_requests(kResolve, 2);
  }

  TableId answer_stage_request() {
    TableId table{};
    for_each_section(answer_requests(kStage, 1)[0].frame,
                     [&](const Section& section) { table = section.header.table; });
    return table;
  }

  std::shared_ptr<PushGuard> guard_ = std::make_shared<PushGuard>();
};

TEST_F(PushGuardTest, ReadsTheRowOncePerBallot) {
  push_guarded_row(1);
  push_guarded_row(2);
  answer_requests(kPull, 1, 7.0F);
  answer_requests(kStage, 2);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk, StatusCode::kOk));
}

TEST_F(PushGuardTest, ResendsAFencedPushWhileTheRowIsUnchanged) {
  fence_guarded_push();
  answer_requests(kPull, 1, 7.0F);
  EXPECT_EQ(answer_stage_request(), table_.id);
  EXPECT_FALSE(guard_->is_violated);
}

TEST_F(PushGuardTest, EmptiesOnlyTheFencedPushWhoseRowHasChanged) {
  fence_guarded_push();
  answer_requests(kPull, 1, 8.0F);
  EXPECT_EQ(answer_stage_request(), kPlaceholderTable);
  EXPECT_TRUE(guard_->is_violated);
  push_rows({lower_id_}, 2);
  EXPECT_EQ(answer_stage_request(), table_.id);
  EXPECT_EQ(session_->get_commit(), (Commit{2, 2}));
}

TEST_F(PushGuardTest, FailsThePushIfTheTableOfTheRowWasDropped) {
  push_guarded_row(1);
  send_reply(take_request(kPull), ReplyCode::kDroppedTable, table_.id);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kNotFound));
  expect_no_request();
}

TEST_F(PushGuardTest, ReadsTheRowAgainAfterTheWorkerHasFencedItself) {
  push_guarded_row(1);
  answer_requests(kPull, 1, 7.0F);
  answer_stage_request();
  session_->fence_worker(session_->get_worker(), record_outcome());
  answer_requests(kCommit, 1);
  push_guarded_row(2);
  answer_requests(kPull, 1, 8.0F);
  EXPECT_EQ(answer_stage_request(), kPlaceholderTable);
}

TEST_F(PushGuardTest, FencesAnotherWorkerAboveItsBallot) {
  session_->fence_worker(WorkerId{9}, record_outcome());
  for (const Request& fence : take_requests(kFence, 2)) send_reply(fence, ReplyCode::kStaleBallot, Ballot{.round = 50});
  transport_.advance_time(20ms);
  const RequestHeader fence = answer_requests(kFence, 2, FenceReply{})[0].header;
  EXPECT_EQ(fence.worker, WorkerId{9});
  EXPECT_GT(fence.ballot.round, 50U);
  EXPECT_THAT(outcomes_, IsEmpty());
  answer_requests(kResolve, 2);
  EXPECT_THAT(outcomes_, ElementsAre(StatusCode::kOk));
}

}  // namespace
}  // namespace chainps
