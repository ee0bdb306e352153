#include "wire/retry_budget.h"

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

}  // namespace
}  // namespace chainps
