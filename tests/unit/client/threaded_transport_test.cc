#include "client/threaded_transport.h"

#include <random>

#include "unit/net/network_fixture.h"

namespace chainps {
namespace {

class ThreadedTransportTest : public NetworkTest {
 protected:
  void move_connection() {
    transport.begin_bulk_transfer({&connection, 1});
    run_until([&] { return transport.get_moved_connection_count() == 1; });
  }

  ConnectionId connection = connect_and_wait(start_listener({credentials.secret, Encryption::kAlways}));
  ThreadedTransport transport{loop, 2};
};

TEST_F(ThreadedTransportTest, FramesKeepTheirOrderWhileAConnectionMovesBackAndForth) {
  std::mt19937_64 random(1);
  std::vector<Buffer> frames;
  // Both directions always have a backlog, so each move happens within a frame.
  const auto send_frames_until_moved = [&](size_t moved_count) {
    run_until([&] {
      while (frames.size() < 5000 && frames.size() < std::min(client.frames.size(), server.frames.size()) + 20) {
        frames.push_back(make_frame(8 + random() % (1U << random() % 20), frames.size()));
        transport.send_frame(connection, frames.back());
        loop.send_frame(server.connections[0], frames.back());
      }
      return transport.get_moved_connection_count() == moved_count;
    });
  };
  for (int round = 0; round < 2; ++round) {
    transport.begin_bulk_transfer({&connection, 1});
    send_frames_until_moved(1);
    transport.end_bulk_transfer();
    send_frames_until_moved(0);
  }
  run_until([&] { return client.frames.size() == frames.size() && server.frames.size() == frames.size(); });
  EXPECT_TRUE(std::ranges::equal(client.frames, frames, {}, view_as_text, view_as_text));
  EXPECT_TRUE(std::ranges::equal(server.frames, frames, {}, view_as_text, view_as_text));
}

TEST_F(ThreadedTransportTest, ReportsTheBacklogOfAMovedConnection) {
  move_connection();
  transport.send_frame(connection, make_frame(64 * kMiB));
  EXPECT_GT(transport.get_queued_bytes(connection), 0);
  run_until([&] { return server.frames.size() == 1; });
  EXPECT_EQ(transport.get_queued_bytes(connection), 0);
}

TEST_F(ThreadedTransportTest, DeliversTheLastFrameAndThenTheClose) {
  move_connection();
  loop.send_frame(server.connections[0], make_frame(16));
  loop.close_connection(server.connections[0]);
  EXPECT_EQ(wait_for_close(client), CloseReason::kOrderly);
  EXPECT_EQ(client.frames.size(), 1);
  EXPECT_EQ(transport.get_moved_connection_count(), 0);
}

TEST_F(ThreadedTransportTest, ClosesAMovedConnectionAfterItsQueuedFrames) {
  move_connection();
  transport.send_frame(connection, make_frame(16));
  transport.close_connection(connection);
  EXPECT_EQ(wait_for_close(server), CloseReason::kOrderly);
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_TRUE(client.close_reasons.empty());
}

}  // namespace
}  // namespace chainps
