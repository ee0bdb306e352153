#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

/// The server is the head, and its successor answers no ping.
class LinkBacklogTest : public ScriptedServerTest {
 protected:
  LinkBacklogTest() {
    start_server(1);
    link_ = accept_link_at(2);
  }

  void receive_incomplete_frame_for(Duration duration, uint64_t thread_bytes_per_tick = 100'000) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kHeartbeatInterval) {
      transport_.connections.at(link_).path.received_bytes += 1000;
      transport_.transferred_bytes += thread_bytes_per_tick;
      transport_.advance_time(kHeartbeatInterval);
    }
  }

  Duration take_reported_silence() {
    const Buffer frame = transport_.take_frames(FrameType::kServerHeartbeat).back().frame;
    return decode_message<ServerHeartbeat>(frame).value_or(ServerHeartbeat{}).links.at(0).silence;
  }

  size_t take_receipt_count() {
    return std::ranges::count_if(transport_.take_frames(FrameType::kLinkPing), [](const auto& sent) {
      return decode_message<LinkPing>(sent.frame).value_or(LinkPing{}).is_receipt;
    });
  }

  Duration request_backlog() {
    deliver_frame(client_, encode_message(ClientHeartbeat{}));
    const Buffer frame = transport_.take_frames(FrameType::kMapNotice).back().frame;
    return decode_message<MapNotice>(frame).value_or(MapNotice{}).link_backlog;
  }

  ConnectionId link_{};
};

TEST_F(LinkBacklogTest, ALinkThatDeliversBytesIsSilentAtNeitherEnd) {
  receive_incomplete_frame_for(2s);
  EXPECT_LE(take_reported_silence(), 2 * kHeartbeatInterval);
  EXPECT_GE(take_receipt_count(), 35U);
  EXPECT_GE(request_backlog(), 1800ms);
}

TEST_F(LinkBacklogTest, ALinkThatLagsWithoutHeavyTrafficHasNoBacklog) {
  receive_incomplete_frame_for(1s);
  receive_incomplete_frame_for(200ms, /*thread_bytes_per_tick=*/1000);
  EXPECT_EQ(request_backlog(), 0ms);
}

TEST_F(LinkBacklogTest, TheHeadRefusesAPendingRequestOnlyOnceTheBacklogStopsMoving) {
  deliver_frame(client_, allocate_frame(make_header(Operation::kCommit), 0));
  receive_incomplete_frame_for(3s);
  EXPECT_THAT(take_reply_codes(), testing::IsEmpty());
  transport_.advance_time(1s);
  EXPECT_THAT(take_reply_codes(), testing::ElementsAre(ReplyCode::kRetry));
}

TEST_F(LinkBacklogTest, ALinkThatDeliversNothingIsSilentAndHasNoBacklog) {
  transport_.advance_time(2s);
  EXPECT_GE(take_reported_silence(), 1900ms);
  EXPECT_EQ(take_receipt_count(), 0U);
  EXPECT_LT(request_backlog(), kMinCongestedBacklog);
}

TEST_F(LinkBacklogTest, AReceiptEndsTheSilenceButAnswersNoPing) {
  transport_.advance_time(1s);
  transport_.take_frames(FrameType::kLinkPing);
  deliver_frame(link_, encode_message(LinkPing{.is_receipt = true}));
  transport_.advance_time(kHeartbeatInterval);
  EXPECT_LE(take_reported_silence(), kHeartbeatInterval);
  for (const auto& sent : transport_.take_frames(FrameType::kLinkPing)) EXPECT_NE(sent.connection, link_);
}

}  // namespace
}  // namespace chainps
