#include "network_fixture.h"

namespace chainps {
namespace {

using StallDetectorTest = NetworkTest;

TEST_F(StallDetectorTest, ClosesOnlyAConnectionWhoseDeliveredFrameStaysUnanswered) {
  const auto send_expecting_input = [&](ConnectionId connection, size_t frame_bytes) {
    loop.send_frame(connection, make_frame(frame_bytes));
    loop.expect_input(connection);
  };
  const Endpoint endpoint = start_listener(credentials);
  send_expecting_input(connect_and_wait(endpoint), 64);
  loop.send_frame(server.connections.back(), make_frame(64));
  loop.send_frame(connect_and_wait(endpoint), make_frame(64));

  EventLoop stopped_loop(credentials);  // Never reads, so the window of its connection fills.
  Listener stopped_listener("127.0.0.1:0", credentials);
  stopped_listener.start({{&stopped_loop, &server}});
  send_expecting_input(loop.open_connection({stopped_listener.get_address()}, client), 32 * kMiB);
  const TimePoint start_time = loop.get_time();
  run_until([&] { return loop.get_time() > start_time + 2 * StallDetector::kCheckInterval; });

  RecordingHandler unanswered_client;
  send_expecting_input(loop.open_connection(endpoint, unanswered_client), 64);
  EXPECT_EQ(wait_for_close(unanswered_client), CloseReason::kBroken);
  wait_for_log("the peer does not respond");
  EXPECT_TRUE(client.close_reasons.empty());
}

}  // namespace
}  // namespace chainps
