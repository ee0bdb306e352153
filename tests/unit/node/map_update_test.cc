#include "ring/map_delta.h"
#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

class MapUpdateTest : public ScriptedServerTest {
 protected:
  /// Advances map_ by one version, and returns the delta since the previous one.
  Buffer make_next_delta() {
    const ClusterMap previous = map_;
    map_.lineage.push_back(to_underlying(++map_.version));
    map_.servers.back().is_drain_requested ^= true;
    record_map_ages(previous, map_);
    return encode_message(MapUpdate{make_map_delta(map_, previous.version), previous.version});
  }
};

TEST_F(MapUpdateTest, AServerAdoptsADeltaAndPassesItOn) {
  start_server(2);
  open_link_from(1);
  transport_.take_frames(FrameType::kMapUpdate);
  deliver_frame(transport_.find_connection("manager"), make_next_delta());
  EXPECT_EQ(node_->get_map(), map_);
  EXPECT_TRUE(decode_message<MapUpdate>(transport_.take_frames(FrameType::kMapUpdate).at(0).frame).value().is_delta());
}

TEST_F(MapUpdateTest, ADeltaBehindAMissedMapAsksTheManagerOrResetsTheLink) {
  start_server(2);
  const ConnectionId link = open_link_from(1);
  const ClusterMap adopted_map = map_;
  make_next_delta();
  const Buffer delta = make_next_delta();
  deliver_frame(transport_.find_connection("manager"), delta);
  const Buffer request = transport_.take_frames(FrameType::kMapRequest).at(0).frame;
  EXPECT_EQ(decode_message<MapRequest>(request).value().known_version, kNoMapVersion);
  deliver_frame(link, delta);
  EXPECT_FALSE(transport_.connections.contains(link));
  EXPECT_EQ(node_->get_map(), adopted_map);
}

}  // namespace
}  // namespace chainps
