#include "node/peer_survey.h"

#include <gtest/gtest.h>

#include "unit/session/fake_transport.h"
#include "wire/chain_messages.h"

namespace chainps {
namespace {

TEST(PeerSurveyTest, OneConnectionServesUntilThePeerFallsSilentOrNobodyAsks) {
  FakeTransport transport;
  PeerSurvey survey(transport);
  const auto run_for = [&](Duration duration, bool is_answering) {
    for (; duration > 0s; duration -= kHeartbeatInterval) {
      survey.handle_request({{{ServerId{2}, "peer"}}});
      transport.advance_time(kHeartbeatInterval);
      survey.handle_tick();
      for (const auto& ping : transport.take_frames(FrameType::kLinkPing)) {
        if (is_answering) transport.deliver_frame(ping.connection, encode_message(LinkPing{.is_answer = true}));
      }
    }
  };
  run_for(kHeartbeatInterval, true);
  EXPECT_TRUE(survey.list_results().empty());
  const ConnectionId connection = transport.find_connection("peer");
  transport.connections.at(connection).handler->handle_open(connection);
  run_for(5s, true);
  EXPECT_EQ(transport.find_connection("peer"), connection);
  EXPECT_TRUE(survey.list_results().at(0).is_reachable);

  run_for(800ms, false);
  EXPECT_FALSE(survey.list_results().at(0).is_reachable);
  run_for(1s, false);
  EXPECT_NE(transport.find_connection("peer"), connection);

  transport.advance_time(2 * SurveyRequest::kLifetime);
  survey.handle_tick();
  EXPECT_TRUE(transport.connections.empty());
}

}  // namespace
}  // namespace chainps
