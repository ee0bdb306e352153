#include "node/manager_connections.h"

#include <gtest/gtest.h>

#include "unit/session/fake_transport.h"
#include "wire/control_messages.h"

namespace chainps {
namespace {

TEST(ManagerConnectionsTest, AHeartbeatThatWaitedForItsConnectionExpiresNoWorker) {
  FakeTransport transport;
  ManagerConnections managers(transport, {"manager"}, [](ConnectionId, const Buffer&) {});
  managers.send_reports({{0, encode_message(ServerHeartbeat{})}});
  const ConnectionId connection = transport.find_connection("manager");
  transport.connections.at(connection).queued_bytes = 1;
  managers.send_reports(
      {{0, encode_message(ServerHeartbeat{.map_version = MapVersion{2}, .expired_workers = {WorkerId{7}}})}});
  managers.handle_open(connection);

  const Buffer frame = transport.take_frames(FrameType::kServerHeartbeat).at(1).frame;
  const ServerHeartbeat heartbeat = decode_message<ServerHeartbeat>(frame).value();
  EXPECT_EQ(heartbeat.map_version, MapVersion{2});
  EXPECT_TRUE(heartbeat.expired_workers.empty());
}

}  // namespace
}  // namespace chainps
