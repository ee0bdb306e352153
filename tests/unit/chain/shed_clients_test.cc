#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chain/client_registry.h"
#include "unit/session/fake_transport.h"

namespace chainps {
namespace {

class ShedClientsTest : public testing::Test, public ConnectionHandler {
 protected:
  static constexpr size_t kClientCount = 200;

  struct VersionedTransport final : FakeTransport {
    [[nodiscard]] uint32_t get_protocol_version(ConnectionId /*connection*/) const override { return version; }
    uint32_t version = kProtocolVersion;
  };

  void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override {}

  void connect_clients() {
    for (uint64_t client = 1; client <= kClientCount; ++client)
      clients_.add_connection(transport_.open_connection({"client"}, *this), {.client = ClientId{client}});
  }

  void send_replies() {
    for (uint64_t client = 1; client <= kClientCount; ++client)
      clients_.try_send_reply(allocate_frame(make_reply_header({.client = ClientId{client}}, ReplyCode::kOk), 0));
  }

  /// Returns the durations that were sent since the last call.
  std::vector<Duration> take_advice() {
    std::vector<Duration> durations;
    for (const auto& sent : transport_.take_frames(FrameType::kGatewayAdvice))
      durations.push_back(decode_message<GatewayAdvice>(sent.frame).value().duration);
    return durations;
  }

  void set_share(double share, bool is_urgent) { clients_.set_shed_share(share, ServerId{1}, is_urgent); }

  VersionedTransport transport_;
  SiblingThreads siblings_{transport_, 1, kMiB, {}};
  ClientRegistry clients_{transport_, siblings_, 0, kMiB};
};

TEST_F(ShedClientsTest, OnlyTheClientsThatEnterOrLeaveTheShareGetAFrame) {
  connect_clients();
  set_share(0.5, /*is_urgent=*/true);
  const size_t first_count = take_advice().size();
  EXPECT_NEAR(first_count, 0.5 * kClientCount, 0.1 * kClientCount);
  set_share(1, /*is_urgent=*/true);
  EXPECT_THAT(take_advice(), testing::AllOf(testing::SizeIs(kClientCount - first_count),
                                            testing::Each(testing::Ge(GatewayAdvice::kMaxDuration / 2))));
  send_replies();
  EXPECT_THAT(take_advice(), testing::IsEmpty());
  set_share(0.5, /*is_urgent=*/false);
  EXPECT_THAT(take_advice(), testing::AllOf(testing::SizeIs(kClientCount - first_count), testing::Each(0s)));
}

TEST_F(ShedClientsTest, AdviceThatIsNotUrgentWaitsForAReply) {
  connect_clients();
  set_share(1, /*is_urgent=*/false);
  EXPECT_THAT(take_advice(), testing::IsEmpty());
  send_replies();
  EXPECT_EQ(take_advice().size(), kClientCount);
}

TEST_F(ShedClientsTest, AClientIsAdvisedOnlyWhenItUsesTheThreadAndAgainAfterTheExpiry) {
  connect_clients();
  transport_.advance_time(2s);
  set_share(1, /*is_urgent=*/true);
  EXPECT_THAT(take_advice(), testing::IsEmpty());
  for (int round = 0; round < 2; ++round) {
    send_replies();
    EXPECT_EQ(take_advice().size(), kClientCount);
    transport_.advance_time(GatewayAdvice::kMaxDuration);
  }
}

TEST_F(ShedClientsTest, AClientOfThePreviousReleaseGetsNoAdvice) {
  transport_.version = GatewayAdvice::kVersion - 1;
  connect_clients();
  set_share(1, /*is_urgent=*/true);
  send_replies();
  set_share(0, /*is_urgent=*/false);
  EXPECT_THAT(take_advice(), testing::IsEmpty());
}

}  // namespace
}  // namespace chainps
