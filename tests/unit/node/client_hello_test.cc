#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

class ClientHelloTest : public ScriptedServerTest {
 protected:
  /// Returns the code with which the server refuses a client of another cluster.
  StatusCode connect_foreign_client(uint64_t restore_generation) {
    const ClientHello hello{.cluster_id = ClusterId{2}, .client = kClient, .restore_generation = restore_generation};
    deliver_frame(transport_.open_connection({"foreign"}, *node_), encode_message(hello));
    const auto frames = transport_.take_frames(FrameType::kConnectionError);
    return decode_message<ConnectionError>(frames.at(0).frame).value_or(ConnectionError{}).status.code;
  }
};

TEST_F(ClientHelloTest, AServerThatOutlivedARestoreEndsNoClientOfTheRestoredCluster) {
  map_.origin.restore_generation = 5;
  start_server(1);
  EXPECT_EQ(connect_foreign_client(6), StatusCode::kUnavailable);
  EXPECT_EQ(connect_foreign_client(5), StatusCode::kWrongCluster);
  EXPECT_EQ(connect_foreign_client(4), StatusCode::kWrongCluster);
}

}  // namespace
}  // namespace chainps
