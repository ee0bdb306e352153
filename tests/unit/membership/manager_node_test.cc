#include "membership/manager_node.h"

#include <gtest/gtest.h>

#include "membership/store/stored_record.h"
#include "unit/membership/store/fake_store.h"
#include "unit/ring/test_maps.h"
#include "unit/session/fake_transport.h"

namespace chainps {
namespace {

/// One manager with three servers and a spare, which share one copy of the map and of the registry.
struct ManagerNodeTest : testing::Test {
  ManagerNodeTest() {
    restart_manager();
    run_for(1s);
  }

  void restart_manager() {
    node.reset();
    transport.connections.clear();
    node = std::make_unique<ManagerNode>(transport, store, ManagerNodeOptions{{3, 3}, {"manager:1"}});
    client = transport.open_connection({"client"}, *node);
    for (const ServerInfo& server : servers) transport.open_connection({server.name}, *node);
  }

  template <class Message>
  std::map<ConnectionId, Message> take_messages() {
    std::map<ConnectionId, Message> messages;
    for (const auto& sent : transport.take_frames(Message::kType)) {
      dispatch_message<Message>(sent.frame, [&](const Message& message) { messages[sent.connection] = message; });
    }
    return messages;
  }

  /// A restarted server has reset the probe of its predecessor.
  void answer_probes() {
    for (const auto& [id, connection] : std::map(transport.connections)) {
      const ServerInfo* server = find_element(servers, connection.endpoint.address, &ServerInfo::address);
      if (!connection.endpoint.is_liveness_probe || server == nullptr || !transport.connections.contains(id)) continue;
      if (server->id != connection.endpoint.server) {
        transport.break_connection(id, CloseReason::kWrongServer);
      } else if (!std::exchange(transport.connections.at(id).is_open, true)) {
        connection.handler->handle_open(id);
      }
    }
  }

  void run_servers() {
    answer_probes();
    for (const ServerInfo& server : servers) {
      ServerHeartbeat heartbeat{.server = server,
                                .cluster_id = map.cluster_id,
                                .map_version = map.version,
                                .allocated_bytes = to_underlying(server.id) * kGiB,
                                .registry = registry.get_version(),
                                .map_tag = map.lineage.empty() ? 0 : map.lineage.back(),
                                .promise = {fence, map.version},
                                .origin = map.origin};
      if (server.id == replaced_server)
        heartbeat = {.server = server, .cluster_id = ClusterId{2}, .map_version = MapVersion{1}};
      for (const ServerInfo& peer : servers) heartbeat.survey_results.push_back({peer.id, true});
      transport.deliver_frame(transport.find_connection(server.name), encode_message(heartbeat));
    }
    for (const auto& [connection, update] : take_messages<MapUpdate>()) {
      if (ClusterMap next; expand_map_update(map, update, next)) map = next;
    }
    for (const auto& [connection, request] : take_messages<MapFenceRequest>()) fence = request.fence;
    for (const auto& [connection, update] : take_messages<RegistryUpdate>()) registry.apply_update(update);
    for (const auto& [connection, request] : take_messages<MapRequest>())
      transport.deliver_frame(connection, encode_message(MapUpdate{map}));
    for (const auto& [connection, request] : take_messages<RegistryRequest>()) {
      for (const Buffer& frame : registry.encode_updates(request.known, map.cluster_id))
        transport.deliver_frame(connection, frame);
    }
  }

  void run_for(Duration duration) {
    for (; duration > 0ms; duration -= kHeartbeatInterval) {
      run_servers();
      store.run_operations();
      transport.advance_time(kHeartbeatInterval);
    }
    store.run_operations();
  }

  template <class Response, class Request>
  Response call_manager(const Request& request) {
    transport.deliver_frame(client, encode_message(request));
    run_for(200ms);
    return take_messages<Response>().at(client);
  }

  FakeTransport transport;
  FakeStore store;
  std::unique_ptr<ManagerNode> node;
  ConnectionId client{};
  std::vector<ServerInfo> servers = make_servers(3, 1);
  ClusterMap map;
  MapFence fence;
  Registry registry;
  ServerId replaced_server{};  // It follows a cluster with restore generation 0 instead of `map`.
};

TEST_F(ManagerNodeTest, BootstrapsAndPreparesTheSpare) {
  EXPECT_EQ(map.version, MapVersion{1});
  EXPECT_TRUE(call_manager<StatusResponse>(StatusRequest{}).is_healthy);
  EXPECT_EQ(take_messages<PrefaultHint>().at(transport.find_connection("s4")).total_bytes, 3 * kGiB);
}

TEST_F(ManagerNodeTest, AServerThatCannotApplyADeltaGetsTheWholeMap) {
  const ConnectionId connection = transport.find_connection(servers[0].name);
  transport.deliver_frame(connection, encode_message(MapRequest{}));
  transport.deliver_frame(connection, encode_message(ServerHeartbeat{.server = servers[0]}));
  EXPECT_EQ(take_messages<MapUpdate>().at(connection).map, map);
}

TEST_F(ManagerNodeTest, NewManagerRestoresAWipedStoreFromTheServers) {
  const ClusterMap original = map;
  call_manager<OpenSessionResponse>(OpenSessionRequest{});
  EXPECT_GT(registry.get_highest_owner(), 0);
  const OwnerNumber highest_owner = registry.get_highest_owner() + 1000;
  registry.apply_update({.highest_owner = highest_owner});
  call_manager<TableResponse>(TableRequest{1, TableAction::kCreate, {"item", 4}});
  store.records.clear();
  restart_manager();
  EXPECT_EQ(call_manager<OpenSessionResponse>(OpenSessionRequest{}).status.code, StatusCode::kUnavailable);
  run_for(2s);
  ClusterMap expected_map = original;
  expected_map.version = expected_map.version + kRecoveryVersionGap;
  expected_map.lineage = map.lineage;
  expected_map.ages = map.ages;
  expected_map.recoveries = {{original.version, map.recoveries.at(0).tag, RecoveryBasis::kLiveWitnesses}};
  for (RangeConfig& range : expected_map.ranges) range.epoch = Epoch{to_underlying(expected_map.version)};
  EXPECT_EQ(store.records[kMapKey], encode_record(expected_map));
  EXPECT_GT(call_manager<OpenSessionResponse>(OpenSessionRequest{}).owner, highest_owner);
  EXPECT_EQ(call_manager<TableResponse>(TableRequest{1, TableAction::kGet, {"item"}}).tables.size(), 1);
}

struct RestoredManagerNodeTest : ManagerNodeTest {
  RestoredManagerNodeTest() {
    store.records = {{kMapKey, encode_record(make_restored_map(map, 0))},
                     {kOwnersKey, encode_record(kOwnerDuringRestore)}};
    map = {};
    restart_manager();
    run_for(2s);
  }

  Status open_session_after_rollback(const std::map<std::string, std::string>& records) {
    store.records = records;
    restart_manager();
    run_for(3s);
    return call_manager<OpenSessionResponse>(OpenSessionRequest{}).status;
  }
};

TEST_F(RestoredManagerNodeTest, AWipeDoesNotFinishTheRestore) {
  EXPECT_EQ(open_session_after_rollback({}).message, kUnfinishedRestoreMessage);
}

TEST_F(RestoredManagerNodeTest, ARollbackDoesNotResumeTheRestore) {
  const auto backup = store.records;
  store.records[kOwnersKey] = encode_record(OwnerNumber{1});
  run_for(2s);
  EXPECT_TRUE(open_session_after_rollback(backup).is_ok());
  EXPECT_TRUE(open_session_after_rollback({}).is_ok());
}

TEST_F(RestoredManagerNodeTest, ARecoveryOmitsAListedServerThatFollowsTheReplacedCluster) {
  replaced_server = servers.back().id;
  run_for(100ms);
  ASSERT_TRUE(map.is_available(replaced_server));
  store.records[kMapKey] = mark_map_record(store.records[kMapKey], RecoveryCause::kRollback);
  run_for(3s);
  EXPECT_EQ(map.recoveries.size(), 1);
  EXPECT_TRUE(node->get_status().store_status.is_ok());
}

TEST_F(RestoredManagerNodeTest, AdmitsNoServerWhoseLaterHeartbeatHasTheReplacedCluster) {
  servers = make_servers(3, 2);
  transport.open_connection({servers.back().name}, *node);
  run_servers();
  replaced_server = servers.back().id;
  run_for(1s);
  EXPECT_EQ(node->get_map().find_server(replaced_server), nullptr);
}

TEST_F(RestoredManagerNodeTest, ExpiresNoSessionUntilTheRestoreHasFinished) {
  const auto starts_recovery = [&] {
    const ServerHeartbeat heartbeat{.server = servers[0],
                                    .cluster_id = map.cluster_id,
                                    .map_version = map.version,
                                    .expired_workers = {WorkerId{7}}};
    transport.deliver_frame(transport.find_connection(servers[0].name), encode_message(heartbeat));
    return !transport.take_frames(FrameType::kRequest).empty();
  };
  EXPECT_FALSE(starts_recovery());
  store.records[kOwnersKey] = encode_record(OwnerNumber{1});
  run_for(2s);
  EXPECT_TRUE(starts_recovery());
}

TEST_F(ManagerNodeTest, TakesNoMapFromAServerBeforeItHasReadTheStore) {
  store.loses_responses = true;
  restart_manager();
  run_for(1s);
  transport.deliver_frame(transport.find_connection(servers[0].name), encode_message(MapUpdate{map}));
  EXPECT_EQ(node->get_map().version, kNoMapVersion);
  EXPECT_TRUE(call_manager<StatusResponse>(StatusRequest{}).status.is_ok());
  EXPECT_EQ(call_manager<StatusResponse>(StatusRequest{.requires_store = true}).status.code, StatusCode::kUnavailable);
}

TEST_F(ManagerNodeTest, SendsANewProcessNoMapAfterAPauseUntilItHasReadTheStore) {
  const MapVersion inherited_version = map.version;
  servers = make_servers(3, 2);
  transport.open_connection({servers.back().name}, *node);
  run_for(1s);
  ASSERT_GT(map.version, inherited_version);
  for (const MapVersion version : {kNoMapVersion, inherited_version}) {
    const bool is_inherited = version != kNoMapVersion;
    const ServerHeartbeat heartbeat{.server = make_servers(3, is_inherited ? 4 : 3).back(),
                                    .cluster_id = is_inherited ? map.cluster_id : ClusterId{},
                                    .map_version = version,
                                    .is_map_inherited = is_inherited};
    const ConnectionId connection = transport.open_connection({heartbeat.server.name}, *node);
    transport.advance_time(5s);
    transport.deliver_frame(connection, encode_message(heartbeat));
    EXPECT_FALSE(take_messages<MapUpdate>().contains(connection));
    run_for(1s);
    transport.deliver_frame(connection, encode_message(heartbeat));
    EXPECT_TRUE(take_messages<MapUpdate>().contains(connection));
  }
}

TEST_F(ManagerNodeTest, IgnoresTheInheritedRegistryOfASecondThread) {
  ServerInfo& server = servers.emplace_back(make_servers(3, 2).back());
  server.thread_count = 2;
  transport.open_connection({server.name}, *node);
  const ConnectionId connection = transport.open_connection({"second thread"}, *node);
  for (int count = 0; count < 20; ++count) {
    const ServerHeartbeat heartbeat{.server = server,
                                    .thread_index = 1,
                                    .cluster_id = map.cluster_id,
                                    .map_version = map.version,
                                    .registry = {.change_count = 1, .change_digest = 1}};
    transport.deliver_frame(connection, encode_message(heartbeat));
    run_for(kHeartbeatInterval);
  }
  EXPECT_TRUE(call_manager<OpenSessionResponse>(OpenSessionRequest{}).status.is_ok());
}

TEST_F(ManagerNodeTest, SendsItsMapToAClientOfAnotherCluster) {
  transport.deliver_frame(client, encode_message(MapRequest{map.version, map.cluster_id}));
  EXPECT_FALSE(take_messages<MapUpdate>().contains(client));
  transport.deliver_frame(client, encode_message(MapRequest{map.version + 5, ClusterId{2}}));
  EXPECT_TRUE(take_messages<MapUpdate>().contains(client));
  run_for(1s);
  EXPECT_TRUE(node->get_status().store_status.is_ok());
}

TEST_F(ManagerNodeTest, RecoversNoWorkerOnTheReportOfAnOutdatedHead) {
  for (const MapVersion version : {map.version - 1, map.version}) {
    const ServerHeartbeat heartbeat{
        .server = servers[0], .cluster_id = map.cluster_id, .map_version = version, .abandoned_workers = {WorkerId{7}}};
    transport.deliver_frame(transport.find_connection(servers[0].name), encode_message(heartbeat));
    EXPECT_EQ(transport.take_frames(FrameType::kRequest).empty(), version < map.version);
  }
}

TEST_F(ManagerNodeTest, RollbackReissuesNoEpoch) {
  const auto snapshot = store.records;
  servers[0].id = ServerId{11};
  run_for(1s);
  EXPECT_EQ(map.ranges[0].epoch, Epoch{2});
  store.records = snapshot;
  servers[1].id = ServerId{12};
  restart_manager();
  run_for(2s);
  // The replaced server may have followed a newer map, so only an operator can do without it.
  ServerActionRequest removal{.action = ServerAction::kRemove, .servers = make_ids({2})};
  EXPECT_NE(call_manager<ServerActionResponse>(removal).status.message.find("servers [s2]"), std::string::npos);
  EXPECT_EQ(map.ranges[0].epoch, Epoch{2});
  removal.accepts_data_loss = true;
  call_manager<ServerActionResponse>(removal);
  run_for(1s);
  EXPECT_EQ(map.ranges[0].members, make_ids({3}));
  EXPECT_EQ(map.ranges[0].epoch, Epoch{to_underlying(fence.min_version) + 1});
}

TEST_F(ManagerNodeTest, ReportsStatusWhileTheStoreIsDown) {
  store.loses_responses = true;
  servers.erase(servers.begin());
  run_for(1s);
  const auto status = call_manager<StatusResponse>(StatusRequest{});
  EXPECT_EQ(status.store_status.code, StatusCode::kUnavailable);
  EXPECT_FALSE(status.is_healthy);
  EXPECT_EQ(status.stalled_ranges.at(0).reason, "no heartbeat from s1");
}

TEST_F(ManagerNodeTest, SwapThatTimedOutIsFoundByTheNextRead) {
  servers[0].id = ServerId{11};
  store.loses_responses = true;
  run_for(1s);
  EXPECT_NE(store.records[kMapKey], encode_record(map));
  store.loses_responses = false;
  run_for(1s);
  EXPECT_EQ(map.ranges[0].epoch, Epoch{2});
}

TEST_F(ManagerNodeTest, ClosesAConnectionThatSendsAMalformedFrame) {
  transport.deliver_frame(client, allocate_frame(FrameType::kTableRequest, 16));
  EXPECT_FALSE(transport.connections.contains(client));
}

TEST_F(ManagerNodeTest, AManagerThatMissedARestoreLetsTheRestoredClustersClientsRetry) {
  TableRequest request{.action = TableAction::kList, .cluster_id = ClusterId{2}};
  EXPECT_EQ(call_manager<TableResponse>(request).status.code, StatusCode::kWrongCluster);
  request.restore_generation = 1;
  EXPECT_EQ(call_manager<TableResponse>(request).status.code, StatusCode::kUnavailable);
}

}  // namespace
}  // namespace chainps
