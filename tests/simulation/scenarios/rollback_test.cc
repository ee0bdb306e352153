#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "membership/store/map_record.h"
#include "scenarios/catalog_steps.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {

SimulationOptions make_rollback_options(uint32_t server_count) {
  return {.cluster = {.server_count = server_count, .range_count = 1, .durability = Durability::kDisk},
          .workload = {.operation_mask = kPushAndPullMask}};
}

/// Returns a server whose disk has an old map, and a replica that lacks acknowledged pushes.
SimulatedServer& make_stale_server(Scenario& scenario) {
  SimulatedServer& server = scenario.get_member(kTail);
  server.crash();
  scenario.wait_for_repair();
  scenario.expect_progress();
  return server;
}

/// After a power loss and a rollback, restarts the managers and one stale server. Returns the restored records.
VirtualStore::Records roll_back_with_only_a_stale_server(Scenario& scenario) {
  VirtualStore& store = scenario.cluster.get_store();
  VirtualStore::Records snapshot = store.records;
  SimulatedServer& stale_server = make_stale_server(scenario);
  cut_power(scenario.cluster, scenario.scheduler.get_random());
  restore_store(scenario, snapshot, RecoveryCause::kRestart);
  scenario.cluster.restart_managers();
  scenario.cluster.restart_server(stale_server);
  return snapshot;
}

ClusterMap decode_stored_map(const VirtualStore::Records& records) {
  MapRecord record;
  throw_if_error(decode_map_record({}, records.at(kMapKey), record));
  return record.map;
}

TEST(Rollback, TheDisksRestoreTheMapAndTheRegistryAfterAPowerLoss) {
  for (const bool is_wiped : {false, true}) {
    run_scenario(make_rollback_options(5), [is_wiped](Scenario& scenario) {
      VirtualStore& store = scenario.cluster.get_store();
      const VirtualStore::Records snapshot = is_wiped ? VirtualStore::Records{} : store.records;
      make_stale_server(scenario);
      scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));
      scenario.train_for(2 * kHeartbeatInterval);

      cut_power(scenario.cluster, scenario.scheduler.get_random());
      store.restore_snapshot(snapshot);
      restore_power(scenario.cluster);
      EXPECT_EQ(scenario.open_worker("writer").get_record().get_open_call().step, 1);
    });
  }
}

TEST(Rollback, AMapIsDurableBeforeItsFirstReply) {
  run_scenario(make_rollback_options(3), [](Scenario& scenario) {
    const VirtualStore::Records snapshot = scenario.cluster.get_store().records;
    // The other members sync these requests now, so their replies in the next epoch wait only for the map.
    scenario.get_member(kTail).pause();
    scenario.train_for(0ms);
    scenario.scheduler.run_for(20ms);
    for (SimulatedServer* server : scenario.cluster.list_live_servers())
      server->data_disk.min_latency = server->data_disk.max_latency = 20ms;
    scenario.get_member(kTail).crash();
    const auto is_acknowledgement = [](const Buffer& frame) {
      return get_frame_type(frame) == FrameType::kReply && get_header<ReplyHeader>(frame).code == ReplyCode::kOk;
    };
    scenario.wait_for_frame(is_acknowledgement, 1s);

    cut_power(scenario.cluster, scenario.scheduler.get_random());
    scenario.cluster.get_store().restore_snapshot(snapshot);
    restore_power(scenario.cluster);
  });
}

TEST(Rollback, AStaleServerThatReturnsFirstChangesNothing) {
  run_scenario(make_rollback_options(5), [](Scenario& scenario) {
    const VirtualStore::Records snapshot = roll_back_with_only_a_stale_server(scenario);
    scenario.scheduler.run_for(5s);
    EXPECT_EQ(decode_stored_map(scenario.cluster.get_store().records), decode_stored_map(snapshot));
  });
}

TEST(Rollback, ManagersWaitForAMapThatOnlyASilentServerHasReported) {
  run_scenario(make_rollback_options(5), [](Scenario& scenario) {
    VirtualStore& store = scenario.cluster.get_store();
    const VirtualStore::Records snapshot = store.records;
    SimulatedServer& stale_server = scenario.get_member(kTail);
    const RuleId isolation = scenario.isolate_process(stale_server);
    scenario.wait_for_eviction(stale_server);
    scenario.wait_for_repair();

    scenario.hold_frames([](const Buffer& frame) { return get_frame_type(frame) == FrameType::kMapUpdate; });
    store.restore_snapshot(snapshot);
    scenario.cluster.restart_managers();
    scenario.scheduler.run_for(3 * kHeartbeatInterval);
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
      if (server != &stale_server) server->pause();
    }
    scenario.network.remove_rule(isolation);
    scenario.scheduler.run_for(5s);
    EXPECT_EQ(decode_stored_map(store.records), decode_stored_map(snapshot));
    EXPECT_EQ(scenario.cluster.get_manager(0).node.get_status().store_status.code, StatusCode::kDataLoss);
  });
}

TEST(Rollback, ManagersWaitForAMapThatOnlyWorkersHaveReported) {
  SimulationOptions options = make_rollback_options(5);
  options.workload.worker_count = 16;  // Each asks a random manager for a map.
  run_scenario(options, [](Scenario& scenario) {
    roll_back_with_only_a_stale_server(scenario);
    scenario.train_for(5s);
    EXPECT_EQ(scenario.cluster.get_manager(0).node.get_status().store_status.code, StatusCode::kDataLoss);
  });
}

TEST(Rollback, AnEvictedServerServesNothingThoughNobodyReachableKnowsOfItsEviction) {
  run_scenario({.cluster = {.range_count = 1}}, [](Scenario& scenario) {
    const VirtualStore::Records backup = scenario.cluster.get_store().records;
    SimulatedServer& stale_server = scenario.get_member(kTail);
    const RuleId isolation = scenario.isolate_process(stale_server, RuleEffect::kRefuse);
    scenario.wait_for_eviction(stale_server);
    scenario.wait_for_repair();
    scenario.expect_progress();

    for (const VirtualProcess* process : scenario.workload.list_live_workers()) scenario.isolate_process(*process);
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      if (server != &stale_server) scenario.isolate_process(*server, RuleEffect::kRefuse);
    }
    restore_store(scenario, backup);
    scenario.cluster.restart_managers();
    scenario.network.remove_rule(isolation);
    scenario.cluster.add_server();
    scenario.cluster.add_server();
    scenario.scheduler.run_for(5s);
    EXPECT_EQ(decode_stored_map(scenario.cluster.get_store().records), decode_stored_map(backup));
  });
}

TEST(Rollback, ALostMapThatArrivesDuringTheRecoveryTakesNoEffect) {
  run_scenario({.cluster = {.range_count = 1}}, [](Scenario& scenario) {
    const VirtualStore::Records backup = scenario.cluster.get_store().records;
    const MapVersion version = scenario.cluster.get_map().version;
    // Only this manager learns of the split, and it cannot learn of the rollback.
    SimulatedManager& stale_manager = scenario.cluster.get_manager(0);
    for (const uint32_t index : {1, 2}) scenario.cluster.get_manager(index).crash();
    const RuleId delay = scenario.network.add_rule(
        {.sources = {&stale_manager.get_host()}, .frame_filter = match_frames(FrameType::kMapUpdate)});
    ASSERT_TRUE(try_split_range(scenario, UINT64_MAX / 2));
    scenario.wait_until("the manager has the map", [&] { return stale_manager.node.get_map().version > version; });
    scenario.network.add_rule(
        {.sources = {&stale_manager.get_host()}, .destinations = {&scenario.cluster.get_store().host}});

    restore_store(scenario, backup);
    scenario.get_member(kTail).pause();
    for (const uint32_t index : {1, 2}) scenario.cluster.restart_manager(index);
    scenario.scheduler.run_for(150ms);
    for (const uint32_t index : {1, 2}) scenario.cluster.get_manager(index).pause();
    scenario.network.remove_rule(delay);
    scenario.scheduler.run_for(100ms);
    for (const ServerNode& node : scenario.get_member(kHead).nodes) EXPECT_EQ(node.get_map().version, version);
  });
}

TEST(Rollback, TheCrashOfTheLastServerOfAnOldMapForksNothing) {
  for (const Duration heartbeat_delay : {50ms, 3000ms}) {
    run_scenario({.cluster = {.server_count = 3}, .workload = {.operation_mask = kPushAndPullMask}},
                 [&](Scenario& scenario) {
                   SimulatedServer& survivor = scenario.get_member(kMiddle);
                   scenario.get_member(kHead).crash();
                   scenario.get_member(kTail).crash();
                   scenario.train_for(1s);
                   const VirtualStore::Records snapshot = scenario.cluster.get_store().records;
                   for (int count = 0; count < 3; ++count) scenario.cluster.add_server();
                   scenario.train_for(4s);

                   // Nobody tells the new managers of the later maps before the crash.
                   const RuleId rule = scenario.hold_frames([](const Buffer& frame) {
                     return get_frame_type(frame) == FrameType::kServerHeartbeat ||
                            get_frame_type(frame) == FrameType::kMapRequest;
                   });
                   scenario.cluster.get_store().restore_snapshot(snapshot);
                   scenario.cluster.restart_managers();
                   scenario.scheduler.run_for(20ms);
                   survivor.crash();
                   scenario.scheduler.run_for(heartbeat_delay);
                   start_removing_dead_witnesses(scenario);
                   scenario.network.remove_rule(rule);
                 });
  }
}

TEST(Rollback, AnEarlierPowerLossCostsNoOwnerNumberOrTable) {
  run_scenario(make_rollback_options(3), [](Scenario& scenario) {
    VirtualStore& store = scenario.cluster.get_store();
    const VirtualStore::Records snapshot = store.records;
    Worker& writer = scenario.open_worker("writer");
    const RuleId rule = scenario.hold_frames(match_frames(FrameType::kRegistryUpdate));
    create_unanswered_table(scenario, writer, "new");
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    scenario.network.remove_rule(rule);
    restore_power(scenario.cluster);
    scenario.wait_for_repair();

    store.restore_snapshot(snapshot);
    expect_table(scenario, scenario.open_worker("writer"), "new");
  });
}

TEST(Rollback, ToAMapOfCrashedServersIssuesNoOwnerNumberBeforeTheirDisksReturn) {
  run_scenario(make_rollback_options(3), [](Scenario& scenario) {
    VirtualStore& store = scenario.cluster.get_store();
    scenario.crash_members();
    scenario.train_for(1s);
    const VirtualStore::Records snapshot = store.records;
    restore_power(scenario.cluster);
    scenario.open_worker("writer");
    scenario.train_for(2 * kHeartbeatInterval);

    cut_power(scenario.cluster, scenario.scheduler.get_random());
    store.restore_snapshot(snapshot);
    scenario.cluster.restart_managers();
    scenario.workload.start_worker("writer");
    scenario.train_for(1s);
  });
}

TEST(Rollback, TheCatalogMergesTheTablesFromBeforeAndAfterIt) {
  run_scenario(make_rollback_options(3), [](Scenario& scenario) {
    VirtualStore& store = scenario.cluster.get_store();
    const VirtualStore::Records snapshot = store.records;
    // Each worker prefers a random manager, so in most seeds the second manager does not know the first table.
    Worker& first = scenario.open_worker("first");
    Worker& second = scenario.open_worker("second");
    const RuleId rule = scenario.hold_frames(match_frames(FrameType::kRegistryUpdate));
    create_unanswered_table(scenario, first, "before");
    store.restore_snapshot(snapshot);
    const Call& creation = scenario.workload.create_table(second, make_tracked_table_spec("after"));
    scenario.scheduler.run_for(20ms);
    scenario.network.remove_rule(rule);
    scenario.wait_for_success(creation);
    scenario.train_for(1s);
    expect_table(scenario, first, "after");
    expect_table(scenario, second, "before");
  });
}

TEST(Rollback, ServersJoinARestoredClusterAndRefuseTheOneThatItReplaced) {
  Scheduler scheduler(1);
  const Tracer tracer(scheduler, false);
  VirtualNetwork network(scheduler, {});
  Cluster cluster(network, make_rollback_options(3).cluster);
  const auto count_replicas_after_restart = [&](const VirtualStore::Records& records) {
    cut_power(cluster, scheduler.get_random());
    cluster.get_store().restore_snapshot(records);
    restore_power(cluster);
    scheduler.run_for(5s);
    size_t replica_count = 0;
    for (const SimulatedServer* server : cluster.list_live_servers()) {
      for (const ServerNode& node : server->nodes) replica_count += node.build_heartbeat().replicas.size();
    }
    return replica_count;
  };
  EXPECT_EQ(count_replicas_after_restart({}), 3);
  const VirtualStore::Records snapshot = cluster.get_store().records;
  const ClusterId replaced_cluster = cluster.get_manager(0).node.get_map().cluster_id;

  EXPECT_EQ(count_replicas_after_restart({{kMapKey, encode_record(ClusterMap{})}}), 3);
  EXPECT_NE(cluster.get_manager(0).node.get_map().cluster_id, replaced_cluster);
  EXPECT_EQ(count_replicas_after_restart(snapshot), 0);
  network.release_all_sockets();
}

}  // namespace
}  // namespace chainps::simulation
