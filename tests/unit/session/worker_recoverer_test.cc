#include "session/worker_recoverer.h"

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

constexpr WorkerId kAnonymousWorker{kAnonymousWorkerBit | 3};

class WorkerRecovererTest : public ScriptedTest {
 protected:
  void SetUp() override {
    recoverer_.update_map(map_);
    recoverer_.recover_worker(kAnonymousWorker);
    recoverer_.recover_worker(kAnonymousWorker);
  }

  void preempt_fences(uint64_t round) {
    for (const Request& fence : take_requests(Operation::kFence, 2)) {
      EXPECT_EQ(decode_value<FenceRequest>(get_body<RequestHeader>(fence.frame))->owner, 0U);
      send_reply(fence, ReplyCode::kStaleBallot, Ballot{round++});
    }
  }

  WorkerRecoverer recoverer_{transport_};
};

TEST_F(WorkerRecovererTest, LearnsTheBallotAndResolves) {
  preempt_fences(7);
  answer_requests(Operation::kFence, 2, FenceReply{{}, {{1, 10, 1, 2}}});
  const RequestHeader resolve = answer_requests(Operation::kResolve, 2)[0].header;
  EXPECT_EQ(resolve.ballot.round, 9U);
  EXPECT_EQ(resolve.commit, (Commit{1, 10}));
  EXPECT_TRUE(recoverer_.is_idle());
}

TEST_F(WorkerRecovererTest, GivesUpWhenPreempted) {
  preempt_fences(7);
  preempt_fences(20);
  EXPECT_TRUE(recoverer_.is_idle());
}

TEST_F(WorkerRecovererTest, GivesUpWithoutARecord) {
  send_reply(take_requests(Operation::kFence, 2)[0], ReplyCode::kNoSession);
  EXPECT_TRUE(recoverer_.is_idle());
  transport_.advance_time(1min);
  expect_no_request();
}

}  // namespace
}  // namespace chainps
