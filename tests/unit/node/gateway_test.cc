#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GatewayTest : public ScriptedServerTest {
 protected:
  void send_group(size_t request_count) {
    while (request_count-- > 0) {
      RequestHeader header = make_header(Operation::kCommit);
      header.request_id = ++last_request_id_;
      header.flags = request_count > 0 ? kGroupContinues : 0;
      header.set_gateway(GatewayAddress{});
      deliver_frame(client_, allocate_frame(header, 0));
    }
  }

  uint64_t last_request_id_ = 0;
};

TEST_F(GatewayTest, AnswersAGroupOnceTheTailHasAcknowledgedAllOfIt) {
  start_server(1);
  const ConnectionId link = accept_link_at(2);
  send_group(2);
  send_group(2);
  deliver_frame(link, build_message(FrameType::kAcknowledge, LogIndex{1}));
  EXPECT_THAT(take_reply_codes(), IsEmpty());
  deliver_frame(link, build_message(FrameType::kAcknowledge, LogIndex{3}));
  EXPECT_THAT(take_reply_codes(), ElementsAre(ReplyCode::kOk, ReplyCode::kOk));

  transport_.advance_time(3 * kHeartbeatInterval);
  EXPECT_THAT(take_reply_codes(), ElementsAre(ReplyCode::kOk)) << "a reply must not wait for a stalled range";
  deliver_frame(link, build_message(FrameType::kAcknowledge, LogIndex{4}));
  EXPECT_THAT(take_reply_codes(), ElementsAre(ReplyCode::kOk));
}

TEST_F(GatewayTest, RelaysOnlyOverAnOpenLinkWithoutABacklog) {
  start_server(3);
  send_group(1);
  EXPECT_THAT(take_reply_codes(), ElementsAre(ReplyCode::kRetry));

  const ConnectionId link = open_link_from(2);
  send_group(1);
  EXPECT_THAT(take_indexes(FrameType::kRequest), ElementsAre(0));

  transport_.connections.at(link).queued_bytes = ServerLimits{}.client_queue_bytes + 1;
  send_group(1);
  EXPECT_THAT(take_reply_codes(), ElementsAre(ReplyCode::kRetry));
  EXPECT_THAT(take_indexes(FrameType::kRequest), IsEmpty());
}

TEST_F(GatewayTest, AHeadReleasesACachedRequestThatItHasRefused) {
  start_server(1);
  const ConnectionId link = accept_link_at(2);
  RequestHeader header = make_header(Operation::kCreateTable);
  header.set_gateway(GatewayAddress{.member_index = 1});
  header.index = LogIndex{7};
  const Buffer invalid_request = allocate_frame(header, kKiB);
  std::ranges::fill(get_body<RequestHeader>(invalid_request), std::byte{0xff});
  get_header<FrameHeader>(invalid_request).type = FrameType::kCachedRequest;
  deliver_frame(link, invalid_request);
  EXPECT_THAT(take_indexes(FrameType::kCachedEntry), IsEmpty());
  transport_.advance_time(1s);
  EXPECT_THAT(take_indexes(FrameType::kCachedEntry), ElementsAre(7));
}

TEST_F(GatewayTest, AnnouncesANewMapToAClientWithAnUnansweredGroup) {
  start_server(3);
  open_link_from(2);
  send_group(1);
  transport_.take_frames(FrameType::kMapNotice);
  ++get_range().epoch;
  publish_map();
  EXPECT_EQ(transport_.take_frames(FrameType::kMapNotice).size(), 1);
}

TEST(SiblingThreads, RefusesFramesUntilTheOtherThreadHasHandledItsBacklog) {
  FakeTransport transport;
  std::vector<FrameBatch> batches;
  SiblingThreads siblings(transport, 2, kKiB, [&](uint32_t, FrameBatch batch) { batches.push_back(std::move(batch)); });
  const Buffer frame = allocate_frame(FrameType::kReply, kKiB);
  EXPECT_TRUE(siblings.try_send_frame(1, frame));
  EXPECT_TRUE(siblings.try_send_frame(1, frame));
  transport.advance_time(0s);
  EXPECT_EQ(batches.at(0).frames.size(), 2);
  EXPECT_FALSE(siblings.try_send_frame(1, frame));
  batches.clear();
  EXPECT_TRUE(siblings.try_send_frame(1, frame));
  EXPECT_FALSE(siblings.try_send_frame(2, frame));
}

TEST(SiblingThreads, PassesRetryInsteadOfRowsToAThreadWithABacklog) {
  FakeTransport transport;
  std::vector<FrameBatch> batches;
  SiblingThreads siblings(transport, 2, kKiB, [&](uint32_t, FrameBatch batch) { batches.push_back(std::move(batch)); });
  const Buffer rows = allocate_frame(make_reply_header({.operation = Operation::kPull}, ReplyCode::kOk), kKiB);
  siblings.send_reply(1, rows);
  siblings.send_reply(1, rows);
  siblings.send_reply(1, allocate_frame(make_reply_header({.operation = Operation::kStage}, ReplyCode::kOk), 0));
  transport.advance_time(0s);
  std::vector<ReplyCode> codes;
  for (const Buffer& reply : batches.at(0).frames) codes.push_back(get_header<ReplyHeader>(reply).code);
  EXPECT_THAT(codes, ElementsAre(ReplyCode::kOk, ReplyCode::kRetry, ReplyCode::kOk));
}

}  // namespace
}  // namespace chainps
