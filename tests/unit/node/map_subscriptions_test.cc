#include "node/map_subscriptions.h"

#include <gtest/gtest.h>

#include "unit/session/fake_transport.h"
#include "wire/control_messages.h"

namespace chainps {
namespace {

TEST(MapSubscriptionsTest, AClientThatPolledOftenReceivesFewMaps) {
  FakeTransport transport;
  MapSubscriptions subscriptions(transport);
  for (uint64_t id = 1; id <= 128; ++id) {
    transport.connections[ConnectionId{id}] = {};
    subscriptions.add_subscription(ConnectionId{id});
    transport.advance_time(50ms);
  }
  const Buffer map_frame = encode_message(MapUpdate{});
  subscriptions.publish_map(MapVersion{2}, map_frame);
  EXPECT_EQ(transport.take_frames(FrameType::kMapUpdate).size(), 2U);
  EXPECT_EQ(transport.take_frames(FrameType::kMapNotice).size(), 8U);

  subscriptions.publish_map(MapVersion{3}, map_frame);
  EXPECT_TRUE(transport.take_frames(FrameType::kMapUpdate).empty());
}

TEST(MapSubscriptionsTest, AnotherRequestRenewsASubscription) {
  FakeTransport transport;
  MapSubscriptions subscriptions(transport);
  transport.connections[ConnectionId{1}] = {};
  subscriptions.add_subscription(ConnectionId{1});
  transport.advance_time(1s);
  subscriptions.add_subscription(ConnectionId{1});
  subscriptions.publish_map(MapVersion{2}, encode_message(MapUpdate{}));
  EXPECT_EQ(transport.take_frames(FrameType::kMapUpdate).size(), 1U);
}

}  // namespace
}  // namespace chainps
