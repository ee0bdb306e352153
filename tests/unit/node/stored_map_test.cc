#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

using StoredMapTest = ScriptedServerTest;

TEST_F(StoredMapTest, ACompleteChainWithAJoinerSyncsOnlyOnceTheStoredMapNoLongerReliesOnSyncedFiles) {
  start_server(1);
  const RangeConfig complete_range = get_range();
  RangeConfig& range = get_range();
  range.members.pop_back();
  range.former_members = {{ServerId{3}, ++range.epoch}};
  map_.record_serving_epoch(range);
  publish_map();
  transport_.advance_time(kHeartbeatInterval);

  range = complete_range;
  range.epoch = complete_range.epoch + 2;
  range.joiners = {ServerId{4}};
  map_.lineage.push_back(to_underlying(++map_.version));
  transport_.deliver_frame(transport_.find_connection("manager"), encode_message(MapUpdate{map_}));
  transport_.deliver_frame(transport_.find_connection(make_server(2).address),
                           build_message(FrameType::kLogOffer, kNoLogIndex));
  EXPECT_THAT(take_indexes(FrameType::kSync), testing::IsEmpty());
  transport_.advance_time(kHeartbeatInterval);
  EXPECT_THAT(take_indexes(FrameType::kSync), testing::SizeIs(1));
}

}  // namespace
}  // namespace chainps
