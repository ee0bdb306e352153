#include "net/handshake_window.h"

#include <gtest/gtest.h>

#include <set>

namespace chainps {
namespace {

class HandshakeWindowTest : public testing::Test {
 protected:
  using enum HandshakeWindow::SocketKind;

  void request_slots(size_t count, HandshakeWindow::SocketKind kind) {
    for (size_t index = 0; index < count; ++index) window.request_slot(ConnectionId{++last_connection_id}, kind);
  }

  std::vector<ConnectionId> grant_slots() {
    std::vector<ConnectionId> connections;
    while (const auto connection = window.grant_slot(now)) connections.push_back(*connection);
    return connections;
  }

  HandshakeWindow window{/*random_seed=*/1};
  TimePoint now{1h};
  uint64_t last_connection_id = 0;
};

TEST_F(HandshakeWindowTest, GrantsOneSlotForEachFinishedHandshake) {
  request_slots(100, kFirst);
  const std::vector<ConnectionId> connections = grant_slots();
  EXPECT_EQ(connections.size(), HandshakeWindow::kSlotCount);
  window.remove_connection(connections.front());
  EXPECT_LE(window.get_next_deadline(), now);
  EXPECT_EQ(grant_slots().size(), 1);
}

TEST_F(HandshakeWindowTest, SlotsOfUnreachablePeersExpire) {
  request_slots(HandshakeWindow::kSlotCount + 1, kFirst);
  grant_slots();
  now += HandshakeWindow::kMinSlotTimeout;
  EXPECT_EQ(window.get_next_deadline(), now);
  EXPECT_EQ(grant_slots().size(), 1);
  EXPECT_EQ(window.get_next_deadline(), TimePoint::max());
}

TEST_F(HandshakeWindowTest, CongestionDelaysTheExpiry) {
  request_slots(100, kFirst);
  grant_slots();
  window.record_handshake(300ms);
  EXPECT_EQ(window.get_next_deadline(), now + 600ms);
  window.record_handshake(5s);
  EXPECT_EQ(window.get_next_deadline(), now + HandshakeWindow::kMaxSlotTimeout);
}

TEST_F(HandshakeWindowTest, RepeatedSocketsLeaveSlotsForOtherPeers) {
  request_slots(100, kRepeated);
  EXPECT_EQ(grant_slots().size(), HandshakeWindow::kSlotCount - HandshakeWindow::kReservedSlotCount);
  request_slots(1, kFirst);
  EXPECT_EQ(grant_slots(), std::vector{ConnectionId{last_connection_id}});
}

TEST_F(HandshakeWindowTest, ACancelledConnectionGetsNoSlot) {
  request_slots(1, kFirst);
  window.remove_connection(ConnectionId{last_connection_id});
  EXPECT_TRUE(grant_slots().empty());
}

TEST_F(HandshakeWindowTest, WorkersBeginWithDifferentServers) {
  std::set<ConnectionId> first_connections;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    window = HandshakeWindow(seed);
    last_connection_id = 0;
    request_slots(100, kFirst);
    first_connections.insert(grant_slots().front());
  }
  EXPECT_GE(first_connections.size(), 10);
}

}  // namespace
}  // namespace chainps
