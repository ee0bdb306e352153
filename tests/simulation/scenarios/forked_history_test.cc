#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

// Rollbacks of etcd that the managers cannot detect until a server with the newer history returns.
namespace chainps::simulation {
namespace {

SimulationOptions make_fork_options(Durability durability) {
  return {.cluster = {.server_count = 3, .range_count = 1, .max_thread_count = 1, .durability = durability},
          .workload = {.worker_count = 0, .operation_mask = kPushAndPullMask}};
}

void push_new_row(Scenario& scenario) {
  Worker& worker = scenario.open_worker("writer");
  scenario.wait_for_success(worker.push({scenario.create_row()}));
  scenario.wait_for_success(worker.close());
  worker.crash();
}

bool is_abandoned(const SimulatedServer* server) {
  return server->nodes[0].build_heartbeat().abandoning_recovery.has_value();
}

TEST(ForkedHistory, NewerDisksKeepTheirFilesAndStopAClusterThatContinuedFromAnOldDirectory) {
  run_scenario(make_fork_options(Durability::kDisk), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    SimulatedServer& head = scenario.get_member(kHead);
    std::vector stale_servers = {&head, &scenario.get_member(kMiddle), &scenario.get_member(kTail)};
    const VirtualDisk::Image image = head.data_disk.take_image();
    for (const ChainPosition position : {kMiddle, kTail}) stale_servers[position]->crash();
    std::vector new_servers = {&cluster.add_server(), &cluster.add_server()};
    scenario.wait_for_repair();
    scenario.scheduler.run_for(1s);  // The servers store the map.
    const MapVersion newer_version = cluster.get_map().version;

    cut_power(cluster, scenario.scheduler.get_random());
    head.data_disk.restore_image(image);
    restore_store(scenario, {});
    scenario.forget_delivered_frames();
    cluster.restart_managers();
    for (SimulatedServer*& server : stale_servers) server = &cluster.restart_server(*server);
    scenario.wait_until("the stale branch", [&] { return cluster.get_map().version > newer_version; });
    scenario.wait_for_repair();
    Worker& reader = scenario.open_worker("reader");

    for (SimulatedServer*& server : new_servers) server = &cluster.restart_server(*server);
    scenario.scheduler.run_for(5s);
    ASSERT_TRUE(std::ranges::all_of(new_servers, is_abandoned));
    const Status conflict = cluster.get_manager(0).node.get_status().store_status;
    EXPECT_EQ(conflict.code, StatusCode::kDataLoss);
    EXPECT_NE(conflict.message.find("the only copy of a range"), std::string::npos) << conflict.message;
    const Call& pull = reader.pull({scenario.create_row()});
    scenario.scheduler.run_for(5s);
    EXPECT_FALSE(pull.status.has_value());
    for (const SimulatedServer* server : new_servers) {
      EXPECT_EQ(read_configuration(server->data_disk).map.version, newer_version);
      EXPECT_TRUE(std::ranges::any_of(server->data_disk.files,
                                      [](const auto& file) { return file.first.ends_with(".snapshot"); }));
    }

    for (SimulatedServer* server : new_servers) {
      server->crash();
      server->data_disk.restore_image({});
    }
    scenario.wait_for_success(pull);
  });
}

TEST(ForkedHistory, CrashedServersKeepTheFilesOfASyncedEpochThatTheClusterHasAbandoned) {
  SimulationOptions options = make_fork_options(Durability::kMemory);
  options.cluster.has_explicit_names = true;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const VirtualStore::Records image = cluster.get_store().records;
    std::array emptied_servers = {&scenario.get_member(kMiddle), &scenario.get_member(kTail)};
    const RuleId isolation = scenario.isolate_process(scenario.get_member(kHead), RuleEffect::kRefuse);
    std::vector<SimulatedServer*> new_servers;
    for (SimulatedServer* server : emptied_servers) {
      const ServerId new_id = new_servers.emplace_back(&cluster.add_server())->info.id;
      scenario.wait_until("the promotion", [&] { return scenario.get_range().has_member(new_id); });
      server->crash();
    }
    const auto has_snapshot = [](const SimulatedServer* server) {
      return std::ranges::any_of(server->data_disk.files,
                                 [](const auto& file) { return file.first.ends_with(".snapshot"); });
    };
    scenario.scheduler.run_for(10s);
    ASSERT_TRUE(std::ranges::all_of(new_servers, has_snapshot));
    const MapVersion newer_version = cluster.get_map().version;

    for (SimulatedServer* server : new_servers) server->crash();
    restore_store(scenario, image, RecoveryCause::kRestart);
    scenario.forget_delivered_frames();
    cluster.restart_managers();
    scenario.network.remove_rule(isolation);
    for (SimulatedServer* server : emptied_servers) {
      server->data_disk.restore_image({});
      cluster.restart_server(*server);
    }
    scenario.wait_until("the stale branch", [&] { return cluster.get_map().version > newer_version; });
    scenario.wait_for_repair();

    for (SimulatedServer*& server : new_servers) server = &cluster.restart_server(*server);
    scenario.scheduler.run_for(5s);
    ASSERT_TRUE(std::ranges::all_of(new_servers, is_abandoned));
    EXPECT_TRUE(std::ranges::all_of(new_servers, has_snapshot));
    EXPECT_EQ(cluster.get_manager(0).node.get_status().store_status.code, StatusCode::kDataLoss);
    for (SimulatedServer* server : new_servers) {
      server->crash();
      server->data_disk.restore_image({});
    }
  });
}

TEST(ForkedHistory, ARemovedLiveServerBringsNoEntryOfALostEpochIntoTheRecoveredChain) {
  run_scenario(make_fork_options(Durability::kMemory), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const VirtualStore::Records image = cluster.get_store().records;
    SimulatedServer& head = scenario.get_member(kHead);
    const std::array stale_isolations = {scenario.isolate_process(scenario.get_member(kMiddle), RuleEffect::kRefuse),
                                         scenario.isolate_process(scenario.get_member(kTail), RuleEffect::kRefuse)};
    const std::array new_servers = {&cluster.add_server(), &cluster.add_server()};
    scenario.wait_until("the promotion", [&] { return scenario.get_range().has_member(new_servers[0]->info.id); });
    scenario.wait_until("the head's map", [&] { return head.nodes[0].get_map().version == cluster.get_map().version; });
    // A session adds entries to the log, but no push whose loss the checkers would report.
    scenario.open_worker("idle").crash();
    const MapVersion newer_version = cluster.get_map().version;

    for (SimulatedServer* server : new_servers) server->crash(CrashKind::kPowerLoss);
    const RuleId isolation = scenario.isolate_process(head, RuleEffect::kRefuse);
    restore_store(scenario, image, RecoveryCause::kRestart);
    scenario.forget_delivered_frames();
    cluster.restart_managers();
    for (const RuleId rule : stale_isolations) scenario.network.remove_rule(rule);
    scenario.scheduler.run_for(3s);
    accept_loss_of_server(scenario, head);
    scenario.wait_until("the recovered map", [&] { return cluster.get_map().version > newer_version; });
    cluster.get_store().is_available = false;
    scenario.network.remove_rule(isolation);
    scenario.scheduler.run_for(2s);
    EXPECT_TRUE(is_abandoned(&head));
    EXPECT_EQ(head.nodes[0].get_map().version, newer_version);

    cluster.get_store().is_available = true;
    cluster.add_server();
    scenario.wait_for_repair();
    push_new_row(scenario);
    head.crash();
  });
}

TEST(ForkedHistory, RestartedServersStartNoSecondClusterInAWipedStore) {
  run_scenario(make_fork_options(Durability::kMemory), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    push_new_row(scenario);
    SimulatedServer& survivor = scenario.get_member(kHead);
    survivor.pause();
    restore_store(scenario, {});
    cluster.restart_managers();
    for (const ChainPosition position : {kMiddle, kTail}) cluster.restart_server(scenario.get_member(position));
    cluster.add_server();
    scenario.scheduler.run_for(10s);
    const ManagerNode& manager = cluster.get_manager(0).node;
    ASSERT_EQ(manager.get_map().version, kNoMapVersion);
    EXPECT_EQ(manager.get_status().store_status.code, StatusCode::kDataLoss);

    survivor.resume();
    start_removing_dead_witnesses(scenario);
  });
}

TEST(ForkedHistory, EmptiedDirectoriesOrARestoreStartANewClusterInAWipedStore) {
  for (const bool is_restore : {false, true}) {
    Scheduler scheduler(1);
    const Tracer tracer(scheduler, false);
    VirtualNetwork network(scheduler, {});
    Cluster cluster(network, make_fork_options(Durability::kMemory).cluster);
    scheduler.run_for(5s);
    VirtualStore::Records records;
    if (is_restore) records[kMapKey] = encode_record(make_restored_map({}, 0));
    cluster.get_store().restore_snapshot(records);
    cluster.restart_managers();
    for (SimulatedServer* server : cluster.list_live_servers()) {
      server->crash();
      if (!is_restore) server->data_disk.restore_image({});
      cluster.restart_server(*server);
    }
    scheduler.run_for(5s);
    EXPECT_EQ(cluster.get_manager(0).node.get_map().version, MapVersion{1});
    network.release_all_sockets();
  }
}

TEST(ForkedHistory, TheFenceOfAReplacedClusterIsNoEvidenceOfARollback) {
  Scheduler scheduler(1);
  const Tracer tracer(scheduler, false);
  VirtualNetwork network(scheduler, {});
  Cluster cluster(network, make_fork_options(Durability::kDisk).cluster);
  const ManagerNode* manager = nullptr;
  const auto restart_cluster = [&](const std::optional<ClusterMap>& restored_map) {
    cut_power(cluster, scheduler.get_random());
    if (restored_map) cluster.get_store().restore_snapshot({{kMapKey, encode_record(*restored_map)}});
    restore_power(cluster);
    manager = &cluster.get_manager(0).node;
    scheduler.run_for(5s);
  };
  scheduler.run_for(5s);
  restart_cluster(std::nullopt);
  ASSERT_FALSE(manager->get_map().recoveries.empty());
  restart_cluster(make_restored_map(manager->get_map(), 0));
  EXPECT_EQ(manager->get_map().origin.restore_generation, 1);
  EXPECT_EQ(manager->get_map().version, MapVersion{1});
  network.release_all_sockets();
}

TEST(ForkedHistory, ARemovedServerStaysOutAfterItsRecordIsDeletedAndTheManagersRestart) {
  SimulationOptions options = make_fork_options(Durability::kMemory);
  options.cluster.server_count = 4;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    SimulatedServer& server = scenario.get_member(kHead);
    server.pause();
    scenario.wait_for_eviction(server);
    scenario.wait_for_repair();
    request_server_action(scenario, ServerAction::kRemove, server);
    scenario.wait_until("the removal", [&] { return cluster.get_map().is_removed(server.info.id); });
    SimulatedServer& replacement = cluster.clone_server(server);
    scenario.network.assign_address(server.info.address, {&replacement.get_host()});
    scenario.wait_until("the deletion", [&] { return cluster.get_map().find_server(server.info.id) == nullptr; });

    replacement.crash();
    scenario.network.assign_address(server.info.address, {&server.get_host()});
    cluster.restart_managers();
    server.resume();
    scenario.scheduler.run_for(10s);
    EXPECT_EQ(cluster.get_map().find_server(server.info.id), nullptr);
  });
}

}  // namespace
}  // namespace chainps::simulation
