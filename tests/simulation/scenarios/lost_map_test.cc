#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "membership/store/map_recovery.h"
#include "scenarios/catalog_steps.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"
#include "workload/row_encoding.h"

// Rollbacks of etcd that lose records which only workers, or servers outside the chains, have received.
namespace chainps::simulation {
namespace {

SimulationOptions make_lost_map_options(uint32_t server_count, Durability durability = Durability::kMemory) {
  return {.cluster = {.server_count = server_count,
                      .range_count = 1,
                      .max_thread_count = 1,
                      .limits = {.copy_window_bytes = 1},
                      .durability = durability},
          .workload = {.initial_row_count = 1000, .operation_mask = kPushAndPullMask}};
}

/// Keeps every map before the recovered one from all servers except `receiver`.
void hold_maps(Scenario& scenario, const SimulatedServer* receiver) {
  NetworkRule rule{.frame_filter = [](const Buffer& frame) {
    const auto update = decode_message<MapUpdate>(frame);
    return update && update->map.version < MapVersion{kRecoveryVersionGap};
  }};
  for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
    if (server != receiver) rule.destinations.push_back(&server->get_host());
  }
  scenario.network.add_rule(rule);
}

void restore_store_and_managers(Scenario& scenario, const VirtualStore::Records& backup,
                                RecoveryCause cause = RecoveryCause::kRollback) {
  restore_store(scenario, backup, cause);
  scenario.cluster.restart_managers();
}

/// Lets only the paused `server` learn that the running copy has ended, and then rolls the store back to before that.
void lose_map_that_drops_data(Scenario& scenario, SimulatedServer& server, RecoveryCause cause) {
  Cluster& cluster = scenario.cluster;
  const VirtualStore::Records backup = cluster.get_store().records;
  scenario.scheduler.run_for(3ms);  // Delivers the current map on every link.
  hold_maps(scenario, &server);
  scenario.wait_until("the end of the copy", [&] { return scenario.get_range().former_members.empty(); });
  server.resume();
  scenario.wait_until("the data is dropped", [&] { return server.nodes[0].get_replicas().build_reports().empty(); });
  server.pause();
  restore_store_and_managers(scenario, backup, cause);
}

void wait_for_recovered_map(Scenario& scenario) {
  scenario.wait_until("the recovered map", [&] { return scenario.get_range().epoch >= Epoch{kRecoveryVersionGap}; });
}

TEST(LostMap, AFormerMemberThatHasDroppedItsReplicaAdoptsTheRecoveredMap) {
  run_scenario(make_lost_map_options(4), [](Scenario& scenario) {
    SimulatedServer& former_member = scenario.get_member(kHead);
    former_member.pause();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
    lose_map_that_drops_data(scenario, former_member, RecoveryCause::kRollback);
    wait_for_recovered_map(scenario);
    scenario.cluster.get_store().is_available = false;
    former_member.resume();
    scenario.train_for(500ms);
    EXPECT_NE(former_member.nodes[0].get_map().ranges[0].find_former_member(former_member.info.id), nullptr);
  });
}

TEST(LostMap, NoRebuildUsesADiscardedJoinerLog) {
  SimulationOptions options = make_lost_map_options(6);
  options.workload.worker_count = 0;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    Worker& worker = scenario.open_worker("writer");
    SimulatedServer& former_member = scenario.get_member(kHead);
    former_member.pause();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
    scenario.wait_for_success(worker.push({scenario.create_row()}));
    scenario.wait_for_success(worker.close());
    scenario.scheduler.run_for(3ms);
    SimulatedServer& first_joiner = scenario.get_joiner();
    first_joiner.pause();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
    SimulatedServer& second_joiner = scenario.get_joiner();
    const std::vector<ServerId> members = scenario.get_range().members;
    lose_map_that_drops_data(scenario, first_joiner, RecoveryCause::kRestart);

    // The next process of the second joiner has its log, but cannot be promoted.
    cluster.get_store().is_available = false;
    begin_server_stop(scenario, second_joiner, [&] { cluster.restart_server(second_joiner); });
    scenario.wait_until("the exit", [&] { return !second_joiner.is_alive(); });
    cluster.restart_managers();
    cluster.get_store().is_available = true;
    scenario.wait_until("the end of the recovery", [&] { return cluster.get_map().is_stopped(second_joiner.info.id); });
    for (const ServerId member : members) cluster.get_server(member).pause();
    former_member.resume();
    first_joiner.resume();
    scenario.wait_until("the failure of the rebuild", [&] { return !scenario.get_range().failed_inputs.empty(); });
  });
}

TEST(LostMap, TheRecoveredMapKeepsACompleteCopy) {
  run_scenario(make_lost_map_options(4), [](Scenario& scenario) {
    VirtualStore& store = scenario.cluster.get_store();
    scenario.get_member(kHead).pause();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
    store.is_available = false;
    const ServerId joiner = scenario.get_joiner().info.id;
    scenario.wait_for_delivery(match_frames(FrameType::kStreamEnd));
    scenario.train_for(2s);
    restore_store(scenario, VirtualStore::Records(store.records));
    store.is_available = true;
    wait_for_recovered_map(scenario);
    EXPECT_TRUE(scenario.get_range().has_member(joiner));
  });
}

TEST(LostMap, AServerWithAnInheritedMapStoresNewTables) {
  run_scenario(make_lost_map_options(3, Durability::kDisk), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    Random& random = scenario.scheduler.get_random();
    Worker& worker = scenario.open_worker("creator");
    const VirtualStore::Records backup = cluster.get_store().records;
    for (SimulatedServer* server : cluster.list_live_servers()) cut_power(*server, random);
    create_unanswered_table(scenario, worker, "late");
    cluster.get_store().is_available = false;
    restore_power(cluster);
    scenario.scheduler.run_for(4 * kHeartbeatInterval);

    cut_power(cluster, random);
    restore_store(scenario, backup);
    scenario.end_faults();
    expect_table(scenario, worker, "late");
  });
}

TEST(LostMap, CallsSurviveASplitThatIsUndone) {
  run_scenario(make_lost_map_options(3), [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    TrackedRows rows(8);
    for (TrackedRow*& row : rows) row = scenario.create_row();
    scenario.wait_for_success(worker.push(rows));
    const VirtualStore::Records backup = scenario.cluster.get_store().records;
    hold_maps(scenario, nullptr);
    const RuleId rule = scenario.hold_frames(match_frames(FrameType::kRequest));

    // The first two calls are divided by the split, and the others are built for its parts.
    std::vector<const Call*> calls = {&worker.push(rows), &worker.pull(rows)};
    ASSERT_TRUE(try_split_range(scenario, UINT64_MAX / 2));
    const Worker& opening_worker = scenario.workload.start_worker("worker0");
    scenario.train_for(2s);
    calls.insert(calls.end(), {&worker.push(rows), &worker.pull(rows), &worker.push_pull(rows, rows),
                               &opening_worker.get_record().get_open_call()});
    restore_store_and_managers(scenario, backup);
    wait_for_recovered_map(scenario);
    scenario.train_for(2s);
    scenario.network.remove_rule(rule);
    for (const Call* call : calls) scenario.wait_for_success(*call);
    for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(worker, row), 4);
    EXPECT_TRUE(take_probe_counts().contains("request_for_merged_part"));
  });
}

TEST(LostMap, AnOldDiskAndAStaleMemberDoNotConfirmTheMapOfADegradedRange) {
  run_scenario(make_lost_map_options(3, Durability::kDisk), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    SimulatedServer& head = scenario.get_member(kHead);
    SimulatedServer& stale_member = scenario.get_member(kMiddle);
    SimulatedServer& former_member = scenario.get_member(kTail);
    former_member.crash();
    scenario.train_for(1s);
    const VirtualStore::Records backup = cluster.get_store().records;
    const VirtualDisk::Image image = head.data_disk.take_image();
    stale_member.crash();
    cluster.restart_server(former_member);
    scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));

    cut_power(cluster, scenario.scheduler.get_random());
    head.data_disk.restore_image(image);
    restore_store_and_managers(scenario, backup);
    for (SimulatedServer* server : {&head, &stale_member}) cluster.restart_server(*server);
    scenario.scheduler.run_for(5s);
    EXPECT_LT(cluster.get_map().version, MapVersion{kRecoveryVersionGap});
  });
}

TEST(LostMap, AnOldDiskDoesNotHideAnEpochWithAReturnedOrANewServer) {
  for (const bool is_listed : {false, true}) {
    SimulationOptions options = make_lost_map_options(3, Durability::kDisk);
    options.cluster.spare_count = is_listed ? 1 : 0;
    run_scenario(options, [&](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      SimulatedServer& head = scenario.get_member(kHead);
      const std::vector stale_members = {&scenario.get_member(kMiddle), &scenario.get_member(kTail)};
      SimulatedServer& last_server = *cluster.list_live_servers().back();
      if (is_listed) last_server.crash();
      scenario.train_for(2s);
      const VirtualStore::Records backup = cluster.get_store().records;
      const VirtualDisk::Image image = head.data_disk.take_image();
      for (SimulatedServer* server : stale_members) server->crash();
      SimulatedServer& joiner = is_listed ? cluster.restart_server(last_server) : cluster.add_server();
      scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));

      for (const VirtualProcess* worker : scenario.workload.list_live_workers()) scenario.isolate_process(*worker);
      const MapVersion version = cluster.get_map().version;
      cut_power(cluster, scenario.scheduler.get_random());
      head.data_disk.restore_image(image);
      restore_store_and_managers(scenario, backup);
      for (SimulatedServer* server : {&head, stale_members[0], stale_members[1]}) cluster.restart_server(*server);
      // Nobody knows of a new server, so it must start together with the others.
      scenario.scheduler.run_for(is_listed ? 10s : 700ms);
      EXPECT_EQ(cluster.get_map().version, version);
      cluster.restart_server(joiner);
    });
  }
}

TEST(LostMap, ANewManagerHearsUnlistedServersBeforeItRecordsTheLastStop) {
  SimulationOptions options = make_lost_map_options(1);
  options.cluster.replica_count = 1;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const VirtualStore::Records snapshot = cluster.get_store().records;
    SimulatedServer& server = scenario.get_member(kHead);
    begin_server_stop(scenario, server);
    const SimulatedServer& unlisted_server = cluster.add_server();
    scenario.scheduler.run_for(1s);

    const RuleId rule = scenario.isolate_process(unlisted_server);
    cluster.get_store().restore_snapshot(snapshot);
    cluster.restart_managers();
    cluster.restart_server(server);
    scenario.scheduler.run_for(200ms);
    scenario.network.remove_rule(rule);
    wait_for_recovered_map(scenario);
  });
}

}  // namespace
}  // namespace chainps::simulation
