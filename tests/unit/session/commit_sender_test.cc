#include <gtest/gtest.h>

#include <map>

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

class CommitSenderTest : public SessionTest {
 protected:
  void SetUp() override {}

  /// Opens a session as `owner`, commits a push to both ranges, and returns the server that gets the notice.
  std::string find_notice_address(OwnerNumber owner) {
    start_session({.worker_name = "worker", .group_ranges = false});
    answer_open_request(owner);
    answer_requests(Operation::kFence, 2, FenceReply{});
    answer_requests(Operation::kResolve, 2);
    session_->add_table(table_);
    push_rows({lower_id_, upper_id_}, 1);
    answer_requests(Operation::kStage, 2);
    transport_.advance_time(2ms);
    return transport_.take_frames(FrameType::kCommitNotice).at(0).address;
  }
};

TEST_F(CommitSenderTest, ClientsSpreadTheirNoticesOverTheHeads) {
  std::map<std::string, int> notice_counts;
  for (OwnerNumber owner = 1; owner <= 10; ++owner) ++notice_counts[find_notice_address(owner)];
  EXPECT_EQ(notice_counts, (std::map<std::string, int>{{"s0", 5}, {"s1", 5}}));
}

}  // namespace
}  // namespace chainps
