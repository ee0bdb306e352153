#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PullOrderTest : public SessionTest {
 protected:
  /// Pulls one row. Its completion appends the value to values_.
  CallId start_pull(const TableRecord& table, bool is_blocking = false) {
    const auto output = std::make_shared<float>();
    const PullPart part{&table, {&lower_id_, 1}, {output.get(), 1}};
    PullPlan plan = plan_pull(*session_->get_range_index(), {&part, 1});
    plan.is_blocking = is_blocking;
    return session_->pull(std::move(plan), [this, output](const Status& status) {
      if (status.is_ok()) values_.push_back(*output);
    });
  }

  /// The row's value is the log index.
  void answer_pull(const Request& request, uint64_t index) {
    log_index_ = LogIndex{index};
    send_reply(request, ReplyCode::kOk, static_cast<float>(index));
    transport_.advance_time(1ms);
  }

  std::vector<Request> start_pulls(size_t count) {
    for (size_t index = 0; index < count; ++index) start_pull(table_);
    return take_requests(Operation::kPull, count);
  }

  std::vector<float> values_;
};

TEST_F(PullOrderTest, AReplyThatArrivesEarlyIsKept) {
  const std::vector<Request> pulls = start_pulls(2);
  answer_pull(pulls[1], 102);
  EXPECT_THAT(values_, IsEmpty());
  answer_pull(pulls[0], 101);
  EXPECT_THAT(values_, ElementsAre(101, 102));
  expect_no_request();
}

TEST_F(PullOrderTest, PullsAfterAnOvertakenOneReadOnceMoreAndNewPullsWaitForThem) {
  const std::vector<Request> pulls = start_pulls(3);
  answer_pull(pulls[1], 101);
  answer_pull(pulls[0], 102);
  start_pull(table_);
  const Request repetition = take_request(Operation::kPull);
  answer_pull(pulls[2], 103);
  expect_no_request();
  answer_pull(repetition, 104);
  const std::vector<Request> last_pulls = take_requests(Operation::kPull, 2);
  answer_pull(last_pulls[0], 105);
  answer_pull(last_pulls[1], 106);
  EXPECT_THAT(values_, ElementsAre(102, 104, 105, 106));
}

TEST_F(PullOrderTest, TheOrderHoldsAcrossACancelledPull) {
  start_pull(table_);
  const CallId cancelled_pull = start_pull(table_);
  start_pull(table_, /*is_blocking=*/true);
  const std::vector<Request> pulls = take_requests(Operation::kPull, 3);
  answer_pull(pulls[2], 101);
  answer_pull(pulls[0], 102);
  session_->finish_call(cancelled_pull, {StatusCode::kCancelled, "cancelled"});
  transport_.advance_time(1ms);
  answer_pull(take_request(Operation::kPull), 103);
  EXPECT_THAT(values_, ElementsAre(102, 103));
}

TEST_F(PullOrderTest, OtherTablesAndOtherThreadsDoNotWait) {
  const TableRecord other_table{TableId{2}, {.name = "user", .dim = 1}};
  session_->add_table(other_table);
  start_pull(other_table);
  start_pull(table_, /*is_blocking=*/true);
  start_pull(table_, /*is_blocking=*/true);
  answer_pull(take_requests(Operation::kPull, 3)[2], 101);
  EXPECT_THAT(values_, ElementsAre(101));
}

}  // namespace
}  // namespace chainps
