#include "node/heartbeat_sender.h"

#include <gtest/gtest.h>

#include "unit/session/fake_transport.h"

namespace chainps {
namespace {

class HeartbeatSenderTest : public testing::Test {
 protected:
  /// Lets the threads up to `last_thread_index` report once, and returns what the manager receives.
  std::vector<ServerHeartbeat> run_tick(uint32_t last_thread_index) {
    transport_.advance_time(kHeartbeatInterval);
    for (uint32_t index = last_thread_index + 1; index-- > 0;) {
      heartbeat_.thread_index = index;
      ++heartbeat_.allocated_bytes;
      sender_.record_report(index, heartbeat_, transport_.get_time());
    }
    return take_heartbeats();
  }

  std::vector<ServerHeartbeat> take_heartbeats() {
    transport_.advance_time(0s);
    std::vector<ServerHeartbeat> heartbeats;
    for (const auto& sent : transport_.take_frames(FrameType::kServerHeartbeat))
      heartbeats.push_back(decode_message<ServerHeartbeat>(sent.frame).value());
    return heartbeats;
  }

  FakeTransport transport_;
  ClusterMap map_;
  ServerHeartbeat heartbeat_{.links = {{}}};
  ManagerConnections managers_{transport_, {"manager"}, [](ConnectionId, const Buffer&) {}};
  HeartbeatSender sender_{transport_, managers_, map_};
};

TEST_F(HeartbeatSenderTest, OneConnectionCarriesAllThreadsButAStuckOne) {
  for (int count = 0; count < 3; ++count) EXPECT_EQ(run_tick(2).size(), 3U);
  EXPECT_EQ(transport_.connections.size(), 1U);
  run_tick(1);
  const std::vector<ServerHeartbeat> heartbeats = run_tick(1);
  ASSERT_EQ(heartbeats.size(), 2U);
  EXPECT_EQ(heartbeats.back().thread_index, 1U);
}

TEST_F(HeartbeatSenderTest, NewsOfAnotherThreadDoesNotWaitForATick) {
  run_tick(1);
  heartbeat_.thread_index = 1;
  heartbeat_.links[0].is_closed = true;
  sender_.record_report(1, heartbeat_, transport_.get_time());
  EXPECT_TRUE(take_heartbeats().at(1).links.at(0).is_closed);
}

TEST_F(HeartbeatSenderTest, ALargeClusterSendsRarelyUnlessThereIsNews) {
  map_.servers.resize(1000);
  const Duration interval = get_heartbeat_interval(map_.servers.size());
  EXPECT_EQ(run_tick(0).at(0).time_offset, interval - kHeartbeatInterval);
  for (int count = 1; count <= 20; ++count)
    EXPECT_EQ(run_tick(0).size(), count * kHeartbeatInterval % interval == 0s ? 1U : 0U) << count;
  heartbeat_.map_version = MapVersion{2};
  EXPECT_EQ(run_tick(0).size(), 1U);
  EXPECT_EQ(run_tick(0).size(), 0U);
  heartbeat_.links[0].silence = 100ms;
  EXPECT_EQ(run_tick(0).size(), 1U);
  EXPECT_EQ(run_tick(0).size(), 1U);
}

}  // namespace
}  // namespace chainps
