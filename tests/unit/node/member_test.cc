#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

using MemberTest = ScriptedServerTest;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(MemberTest, AReconnectedLinkCarriesNoEntryBeforeTheSuccessorOffersItsLog) {
  start_server(1);
  const ConnectionId link = accept_link_at(2);
  deliver_frame(client_, allocate_frame(make_header(Operation::kCommit), 0));
  EXPECT_THAT(take_indexes(FrameType::kRequest), ElementsAre(1));

  transport_.break_connection(link);
  transport_.advance_time(kHeartbeatInterval);
  deliver_frame(transport_.find_connection("s2:1"), encode_message(LinkPing{}));
  deliver_frame(client_, allocate_frame(make_header(Operation::kCommit), 0));
  EXPECT_THAT(take_indexes(FrameType::kRequest), IsEmpty());
  accept_link_at(2);
  EXPECT_THAT(take_indexes(FrameType::kRequest), ElementsAre(1, 2));
}

TEST_F(MemberTest, AReconnectedLinkRepeatsTheDurableIndex) {
  map_.durability = Durability::kDisk;
  for (ServerRecord& server : map_.servers) {
    server.info.directory_id = DiskId{to_underlying(server.info.id)};
    server.info.durability = Durability::kDisk;
  }
  start_server(1);
  const ConnectionId link = accept_link_at(2);
  deliver_frame(client_, allocate_frame(make_header(Operation::kCommit), 0));
  EXPECT_THAT(take_indexes(FrameType::kDurable), ElementsAre(1));

  transport_.break_connection(link);
  transport_.advance_time(kHeartbeatInterval);
  accept_link_at(2, LogIndex{1});
  EXPECT_THAT(take_indexes(FrameType::kDurable), ElementsAre(1));
}

TEST_F(MemberTest, TheSoleMemberOfANewDurableRangeAnswersOnlyAfterAPromotion) {
  map_.durability = Durability::kDisk;
  for (ServerRecord& server : map_.servers) {
    server.info.directory_id = DiskId{to_underlying(server.info.id)};
    server.info.durability = Durability::kDisk;
  }
  start_server(1);
  get_range().epoch = Epoch{2};
  get_range().members = make_ids({1});
  get_range().joiners = make_ids({4});
  get_range().former_members = {{ServerId{2}, Epoch{2}}, {ServerId{3}, Epoch{2}}};
  publish_map();
  const ConnectionId link = transport_.find_connection("s4:1");
  deliver_frame(link, encode_message(LinkPing{}));
  EXPECT_EQ(take_indexes(FrameType::kStreamEnd).size(), 1);
  deliver_frame(client_, allocate_frame(make_header(Operation::kCommit), 0));
  deliver_frame(link, build_message(FrameType::kStreamEcho, LogIndex{1}));
  EXPECT_THAT(take_reply_codes(), IsEmpty());

  get_range().epoch = Epoch{3};
  get_range().members = make_ids({1, 4});
  get_range().joiners.clear();
  publish_map();
  accept_link_at(4, LogIndex{1});
  EXPECT_THAT(take_indexes(FrameType::kDurable), ElementsAre(1));
}

TEST_F(ScriptedServerTest, TheFirstThreadStoresTheCatalogForTheSyncedRangesOfOtherThreads) {
  for (ServerRecord& server : map_.servers) server.info.thread_count = 2;
  get_range().thread_key = 1;
  start_server(1);
  get_range().epoch = Epoch{2};
  get_range().members = make_ids({1, 2});
  get_range().former_members = {{ServerId{3}, Epoch{2}}};
  map_.record_serving_epoch(get_range());
  publish_map();
  deliver_frame(transport_.find_connection("manager"),
                encode_message(RegistryUpdate{.changes = {CatalogChange{}}, .cluster_id = map_.cluster_id}));
  transport_.advance_time(2 * kHeartbeatInterval);
  const auto heartbeat = decode_message<ServerHeartbeat>(transport_.take_frames(ServerHeartbeat::kType).back().frame);
  EXPECT_EQ(heartbeat.value_or(ServerHeartbeat{}).stored_registry.value_or(RegistryVersion{}).change_count, 1);
}

}  // namespace
}  // namespace chainps
