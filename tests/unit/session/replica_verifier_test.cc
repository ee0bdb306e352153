#include "session/replica_verifier.h"

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

class ReplicaVerifierTest : public ScriptedTest {
 protected:
  void SetUp() override {
    answer_open_request(1);
    answer_requests(Operation::kBarrier, 2, BarrierReply{kMaxLogIndex});
    requests_ = take_requests(Operation::kDigest, 2);
    send_digests(requests_[1], {1, 2, 3}, 0);
  }

  void send_digests(const Request& request, const std::vector<uint64_t>& servers, uint64_t digest,
                    bool is_last = true) {
    for (const uint64_t server : servers) {
      send_reply(request, ReplyCode::kOk, DigestReply{ServerId{server}, digest, 10, {TableId{1}, 10}, is_last});
    }
  }

  std::vector<Request> requests_;
  std::vector<RangeVerification> results_;
  ReplicaVerifier verifier_{transport_, {"m0"}, [this](const Status&, const auto& results) { results_ = results; }};
};

TEST_F(ReplicaVerifierTest, DetectsADifferenceLateInTheScan) {
  send_digests(requests_[0], {1, 2, 3}, 5, false);
  const Request next = take_request(Operation::kDigest);
  EXPECT_EQ(decode_value<RowCursor>(get_body<RequestHeader>(next.frame))->position, 10U);
  send_digests(next, {2}, 7);
  send_digests(next, {1, 3}, 6);
  ASSERT_EQ(results_.size(), 2U);
  EXPECT_FALSE(results_[0].is_identical);
  EXPECT_TRUE(results_[1].is_identical);
}

TEST_F(ReplicaVerifierTest, ComparesOnlyDigestsOfTheSameIndexAcrossAnEpochChange) {
  send_digests(requests_[0], {2}, 5);
  advance_epoch().members = {ServerId{1}, ServerId{2}};
  send_message("s0", MapUpdate{map_});
  ++log_index_;
  send_digests(take_request(Operation::kDigest), {1, 2}, 6);
  ASSERT_EQ(results_.size(), 2U);
  EXPECT_TRUE(results_[0].is_identical);
  EXPECT_EQ(results_[0].member_count, 2U);
}

TEST_F(ReplicaVerifierTest, ScansBothHalvesOfASplit) {
  send_message("s0", MapUpdate{make_test_map(4)});
  send_digests(take_requests(Operation::kDigest, 2)[0], {1}, 5);
  for (const Request& request : take_requests(Operation::kDigest, 2)) send_digests(request, {1, 2, 3}, 5);
  EXPECT_EQ(results_.size(), 3U);
}

}  // namespace
}  // namespace chainps
