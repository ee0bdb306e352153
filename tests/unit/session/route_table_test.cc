#include "session/route_table.h"

#include <ranges>

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

class RouteTableTest : public ScriptedTest, public ConnectionHandler {
 protected:
  void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override {}

  void create_routes() {
    routes_.emplace(transport_, *this, ClientHello{map_.cluster_id, ClientId{1}, /*coalesce=*/false}, map_);
  }

  /// Opens the connections that a direct request to each range would.
  void connect_routes() {
    for (size_t index = 0; index < map_.ranges.size(); ++index) routes_->select_entry_point(routes_->get_route(index));
    for (const auto& [id, connection] : transport_.connections) routes_->mark_open(id);
  }

  std::optional<RouteTable> routes_;
};

TEST_F(RouteTableTest, ConnectsToASpareAndKeepsTheConnectionThroughItsPromotion) {
  const ServerId spare{4};
  map_.servers.push_back({{.id = spare, .address = "spare"}, ServerState::kSpare});
  create_routes();
  connect_routes();
  transport_.advance_time(2s);
  connect_routes();
  const ConnectionId connection = transport_.find_connection("spare");
  ASSERT_NE(connection, ConnectionId{});

  advance_epoch().joiners = {spare};
  map_.servers.back().state = ServerState::kServing;
  routes_->adopt_map(map_);
  advance_epoch().joiners.clear();
  map_.ranges[0].members.front() = spare;
  routes_->adopt_map(map_);
  EXPECT_EQ(routes_->select_entry_point(routes_->get_route(0)).connection, connection);
}

TEST_F(RouteTableTest, KeepsAnUnusedConnectionToAFormerMemberUntilTheRangesForgetIt) {
  map_.ring = {ServerId{1}, ServerId{2}, ServerId{3}};
  const ClusterMap complete_map = map_;
  ClusterMap reduced_map = map_;
  for (RangeConfig& range : reduced_map.ranges) {
    std::erase(range.members, ServerId{1});
    range.former_members = {{ServerId{1}, range.epoch}};
  }
  create_routes();
  connect_routes();
  const ConnectionId connection = transport_.find_connection("s0");

  routes_->adopt_map(reduced_map);
  EXPECT_THAT(routes_->list_peer_connections(), testing::Not(testing::Contains(connection)));
  routes_->adopt_map(complete_map);
  EXPECT_THAT(routes_->list_peer_connections(), testing::Contains(connection));
  EXPECT_EQ(routes_->select_entry_point(routes_->get_route(0)).connection, connection);

  for (RangeConfig& range : reduced_map.ranges) range.former_members.clear();
  routes_->adopt_map(reduced_map);
  EXPECT_FALSE(transport_.connections.contains(connection));
}

TEST_F(RouteTableTest, ManyClientsStretchTheTimeoutsOfOldAndNewConnections) {
  create_routes();
  routes_->connect_group(routes_->get_route(0));
  routes_->set_client_count(3 * RetryBudget::kUnpacedClientCount);
  routes_->set_client_count(1);
  connect_routes();
  ASSERT_GE(transport_.connections.size(), 3U);
  for (const auto& [id, connection] : transport_.connections) EXPECT_EQ(connection.timeout_factor, 3U);
}

TEST_F(RouteTableTest, AdoptsOtherArcsOfAMapWithTheSameRangeCount) {
  create_routes();
  const RingPosition position = map_.ranges[0].arc.last;
  map_.ranges[0].arc.last = position - 1;
  map_.ranges[1].arc.first = position;
  routes_->adopt_map(map_);
  EXPECT_EQ(routes_->get_range_index()->find_range_index(position), 1U);
}

TEST_F(RouteTableTest, AGroupOpensNoConnectionWhenItsGatewayHeadsAnotherRange) {
  transport_.generate_random();  // Its first value, 0, would end the sharing of a connection at once.
  for (const size_t moved_index : {0, 1}) {
    map_ = make_test_map();
    create_routes();
    connect_routes();
    for (RangeConfig& range : map_.ranges) range.members.resize(1);
    map_.ranges[moved_index].members = map_.ranges[1 - moved_index].members;
    routes_->adopt_map(map_);
    connect_routes();
    transport_.advance_time(2s);
    EXPECT_NE(routes_->connect_group(routes_->get_route(0)), ConnectionId{});
    EXPECT_EQ(transport_.connections.size(), 1U);
  }
}

TEST_F(RouteTableTest, AWorkerKeepsOneConnectionPerServerUntilItAsksForAllThreads) {
  map_ = make_test_map(8);
  map_.servers.push_back({{.id = ServerId{4}, .address = "spare"}, ServerState::kSpare});
  for (ServerRecord& server : map_.servers) server.info.thread_count = 4;
  for (RangeConfig& range : map_.ranges) range.thread_key = to_underlying(range.id);
  routes_.emplace(transport_, *this, ClientHello{map_.cluster_id, ClientId{1}, /*coalesce=*/true}, map_);
  const auto list_connections = [&] {
    transport_.advance_time(2s);
    connect_routes();
    for (size_t index = 0; index < map_.ranges.size(); ++index) routes_->connect_group(routes_->get_route(index));
    const auto ids = std::views::keys(transport_.connections);
    return std::vector(ids.begin(), ids.end());
  };
  const std::vector<ConnectionId> connections = list_connections();
  EXPECT_EQ(connections.size(), 4U);

  map_.ranges[0].members[0] = ServerId{4};
  routes_->adopt_map(map_);
  EXPECT_EQ(list_connections(), connections);

  routes_->connect_to_all_threads();
  EXPECT_THAT(list_connections(), testing::AllOf(testing::SizeIs(4 * 4), testing::IsSupersetOf(connections)));
}

TEST_F(RouteTableTest, AGroupUsesTheThreadOfItsRangeUntilItsOwnIsConnected) {
  for (ServerRecord& server : map_.servers) server.info.thread_count = 8;
  create_routes();
  connect_routes();
  const auto get_group_thread_index = [&] {
    return transport_.connections.at(routes_->connect_group(routes_->get_route(0))).endpoint.thread_index;
  };
  EXPECT_EQ(get_group_thread_index(), 0U);
  connect_routes();
  EXPECT_NE(get_group_thread_index(), 0U);
}

}  // namespace
}  // namespace chainps
