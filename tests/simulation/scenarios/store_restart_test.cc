#include <gtest/gtest-spi.h>

#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "membership/store/map_recovery.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

// Restarts of etcd, in which block-level images may replace its disks.
namespace chainps::simulation {
namespace {

SimulationOptions make_store_restart_options(uint32_t server_count, Durability durability,
                                             bool has_explicit_names = false) {
  SimulationOptions options{
      .cluster = {.server_count = server_count, .range_count = 1, .max_thread_count = 1, .durability = durability},
      .workload = {.operation_mask = kPushAndPullMask}};
  options.cluster.has_explicit_names = has_explicit_names;
  return options;
}

/// Afterwards no manager knows a later map, and no worker can report one.
void revert_manager_disks(Scenario& scenario, const VirtualStore::Records& image) {
  for (const VirtualProcess* worker : scenario.workload.list_live_workers()) scenario.isolate_process(*worker);
  restore_store(scenario, image, RecoveryCause::kRestart);
  scenario.cluster.restart_managers();
}

void expect_wait_for_servers(Scenario& scenario, const std::vector<SimulatedServer*>& servers) {
  const MapVersion version = scenario.cluster.get_map().version;
  scenario.scheduler.run_for(10s);
  EXPECT_EQ(scenario.cluster.get_map().version, version);
  const std::string message = scenario.cluster.get_manager(0).node.get_status().store_status.message;
  for (const SimulatedServer* server : servers)
    EXPECT_NE(message.find(fmt::format("{:016x}", to_underlying(server->info.id))), std::string::npos) << message;
}

TEST(StoreRestart, AnEvictedServerServesNothingAfterTheManagersReturnToOldImages) {
  run_scenario(make_store_restart_options(3, Durability::kMemory), [](Scenario& scenario) {
    const VirtualStore::Records image = scenario.cluster.get_store().records;
    const std::vector current_servers = {&scenario.get_member(kHead), &scenario.get_member(kMiddle)};
    SimulatedServer& stale_server = scenario.get_member(kTail);
    const RuleId isolation = scenario.isolate_process(stale_server, RuleEffect::kRefuse);
    scenario.wait_for_eviction(stale_server);
    scenario.expect_progress();

    for (const SimulatedServer* server : current_servers) scenario.isolate_process(*server, RuleEffect::kRefuse);
    revert_manager_disks(scenario, image);
    scenario.network.remove_rule(isolation);
    for (int count = 0; count < 2; ++count) scenario.cluster.add_server();
    expect_wait_for_servers(scenario, current_servers);
  });
}

TEST(StoreRestart, AMajorityOfStaleDisksServesNothingAfterTheManagersReturnToOldImages) {
  run_scenario(make_store_restart_options(5, Durability::kDisk), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const VirtualStore::Records image = cluster.get_store().records;
    std::vector stale_servers = {&scenario.get_member(kMiddle), &scenario.get_member(kTail)};
    for (SimulatedServer* server : cluster.list_live_servers()) {
      if (stale_servers.size() < 3 && !scenario.get_range().has_member(server->info.id))
        stale_servers.push_back(server);
    }
    for (SimulatedServer* server : stale_servers) server->crash();
    scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));

    const std::vector<SimulatedServer*> current_servers = cluster.list_live_servers();
    cut_power(cluster, scenario.scheduler.get_random());
    revert_manager_disks(scenario, image);
    for (SimulatedServer* server : stale_servers) cluster.restart_server(*server);
    expect_wait_for_servers(scenario, current_servers);
  });
}

TEST(StoreRestart, OneSilentMemberMayHaveContinuedWithServersThatTheOldMapDoesNotList) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    run_scenario(make_store_restart_options(3, durability), [](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      const VirtualStore::Records image = cluster.get_store().records;
      SimulatedServer& head = scenario.get_member(kHead);
      const std::array stale_isolations = {scenario.isolate_process(scenario.get_member(kMiddle), RuleEffect::kRefuse),
                                           scenario.isolate_process(scenario.get_member(kTail), RuleEffect::kRefuse)};
      const std::array current_servers = {&head, &cluster.add_server(), &cluster.add_server()};
      scenario.wait_until("the promotions", [&] {
        return std::ranges::all_of(
            current_servers, [&](const auto* server) { return scenario.get_range().has_member(server->info.id); });
      });
      scenario.expect_progress();

      for (const SimulatedServer* server : current_servers) scenario.isolate_process(*server, RuleEffect::kRefuse);
      revert_manager_disks(scenario, image);
      for (const RuleId isolation : stale_isolations) scenario.network.remove_rule(isolation);
      expect_wait_for_servers(scenario, {&head});
    });
  }
}

TEST(StoreRestart, NeedsNoOperatorIfOneOfFourOrMoreServersIsGone) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    for (const uint32_t server_count : {4, 8}) {
      SimulationOptions options = make_store_restart_options(server_count, durability);
      options.cluster.range_count = server_count;
      run_scenario(options, [](Scenario& scenario) {
        scenario.cluster.get_store().restart_members();
        scenario.cluster.restart_managers();
        scenario.get_member(kHead).crash(CrashKind::kPowerLoss);
        scenario.expect_progress(5s);
        scenario.wait_for_repair();
        EXPECT_EQ(scenario.cluster.get_map().recoveries.size(), 1);
      });
    }
  }
}

TEST(StoreRestart, NeedsNoOperatorIfADrainedServerIsGone) {
  for (const RecoveryCause cause : {RecoveryCause::kRestart, RecoveryCause::kRollback}) {
    const auto script = [&](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      SimulatedServer& drained_server = scenario.get_member(kTail);
      request_server_action(scenario, ServerAction::kDrain, drained_server);
      scenario.wait_until("the drain",
                          [&] { return cluster.get_map().count_held_ranges(drained_server.info.id) == 0; });
      scenario.train_for(1s);
      restore_store(scenario, VirtualStore::Records(cluster.get_store().records), cause);
      cluster.restart_managers();
      drained_server.crash(CrashKind::kPowerLoss);
      scenario.wait_until("the recovered map", [&] { return !cluster.get_map().recoveries.empty(); });
    };
    run_scenario(make_store_restart_options(4, Durability::kMemory), script, 4);
  }
}

/// Cuts off all servers but the head, and adds two with which it could continue. The managers then return to old
/// images, and reach only the servers that were cut off.
void cut_off_all_voters_but_one(Scenario& scenario) {
  Cluster& cluster = scenario.cluster;
  const VirtualStore::Records image = cluster.get_store().records;
  const ClusterMap old_map = cluster.get_map();
  SimulatedServer& head = scenario.get_member(kHead);
  std::vector<RuleId> stale_isolations;
  for (const SimulatedServer* server : cluster.list_live_servers()) {
    if (server != &head) stale_isolations.push_back(scenario.isolate_process(*server, RuleEffect::kRefuse));
  }
  const std::array current_servers = {&head, &cluster.add_server(), &cluster.add_server()};
  scenario.train_for(10s);
  EXPECT_FALSE(has_later_epoch_served(cluster, old_map));

  for (const SimulatedServer* server : current_servers) scenario.isolate_process(*server, RuleEffect::kRefuse);
  revert_manager_disks(scenario, image);
  for (const RuleId isolation : stale_isolations) scenario.network.remove_rule(isolation);
  scenario.wait_until("the recovered map", [&] { return !cluster.get_map().recoveries.empty(); });
  start_removing_dead_witnesses(scenario);  // The head has followed lost maps, so it refuses the recovered one.
}

TEST(StoreRestart, TheServerThatARecoveryOmitsHasServedNoLostEpoch) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk})
    run_scenario(make_store_restart_options(4, durability), cut_off_all_voters_but_one);
}

TEST(StoreRestart, WithoutTheVoterRuleThatServerWouldHaveContinued) {
  set_seeded_bug("no_voter_rule");
  Scenario scenario(make_store_restart_options(4, Durability::kMemory), /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  EXPECT_NONFATAL_FAILURE(cut_off_all_voters_but_one(scenario), "has_later_epoch_served");
  set_seeded_bug("");
}

TEST(StoreRestart, TheLastOfFourServersContinuesOnceAnotherHasProvablyEnded) {
  for (const bool is_restarted : {false, true}) {
    run_scenario(make_store_restart_options(4, Durability::kMemory), [&](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      SimulatedServer& tail = scenario.get_member(kTail);
      const SimulatedServer& head = scenario.get_member(kHead);
      for (SimulatedServer* server : cluster.list_live_servers()) {
        if (server != &head) server->crash(CrashKind::kPowerLoss);
      }
      for (int count = 0; count < 2; ++count) cluster.add_server();
      scenario.scheduler.run_for(10s);
      const std::string reason = cluster.get_manager(0).node.get_status().stalled_ranges.at(0).reason;
      EXPECT_NE(reason.find("all servers but one have failed"), std::string::npos) << reason;
      is_restarted ? void(cluster.restart_server(tail)) : accept_loss_of_server(scenario, tail);
      scenario.wait_for_repair();
    });
  }
}

TEST(StoreRestart, AWipeAfterACompleteStopNeedsNoServerThatHeldNoReplica) {
  SimulationOptions options = make_store_restart_options(4, Durability::kMemory);
  options.cluster.range_count = 4;
  options.cluster.spare_count = 2;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    scenario.get_member(kHead).crash(CrashKind::kPowerLoss);
    scenario.train_for(2s);
    scenario.wait_for_repair();
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) cluster.get_manager(index).crash();
    std::vector<SimulatedServer*> holders;
    for (SimulatedServer* server : cluster.list_live_servers()) {
      if (cluster.get_map().count_held_ranges(server->info.id) > 0) holders.push_back(server);
      begin_server_stop(scenario, *server, [] {}, /*power_loss_percent=*/0);
    }
    scenario.wait_until("the exits", [&] { return cluster.list_live_servers().empty(); });
    restore_store(scenario, {});
    cluster.restart_managers();
    for (SimulatedServer* server : holders) cluster.restart_server(*server);
    scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));
  });
}

TEST(StoreRestart, AnyReachableHolderRevealsAnEpochOfOneListedServer) {
  enum class Holder : uint8_t { kListedServer, kUnlistedServer, kWorker };
  for (const Holder holder : {Holder::kListedServer, Holder::kUnlistedServer, Holder::kWorker}) {
    SCOPED_TRACE(static_cast<int>(holder));
    run_scenario(make_store_restart_options(3, Durability::kMemory), [&](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      const VirtualStore::Records image = cluster.get_store().records;
      const SimulatedServer& head = scenario.get_member(kHead);
      const std::array stale_servers = {&scenario.get_member(kMiddle), &scenario.get_member(kTail)};
      const std::array stale_isolations = {scenario.isolate_process(*stale_servers[0], RuleEffect::kRefuse),
                                           scenario.isolate_process(*stale_servers[1], RuleEffect::kRefuse)};
      const SimulatedServer& new_server = cluster.add_server();
      scenario.wait_until("the promotion", [&] { return scenario.get_range().has_member(new_server.info.id); });
      scenario.expect_progress();

      const MapVersion version = cluster.get_map().version;
      const RuleId head_isolation = scenario.isolate_process(head, RuleEffect::kRefuse);
      const RuleId new_server_isolation = scenario.isolate_process(new_server, RuleEffect::kRefuse);
      if (holder == Holder::kWorker) {
        restore_store(scenario, image, RecoveryCause::kRestart);
        cluster.restart_managers();
      } else {
        revert_manager_disks(scenario, image);
      }
      for (const RuleId isolation : stale_isolations) scenario.network.remove_rule(isolation);
      for (SimulatedServer* server : stale_servers) {
        ServerNode& node = server->nodes[0];
        scenario.wait_until("the promise", [&] { return node.build_heartbeat().promise.fence != MapFence{}; });
        ASSERT_LT(node.get_map().version, version);
      }
      scenario.scheduler.run_for(500ms);
      if (holder == Holder::kListedServer) scenario.network.remove_rule(head_isolation);
      if (holder == Holder::kUnlistedServer) scenario.network.remove_rule(new_server_isolation);
      scenario.train_for(10s);
      EXPECT_EQ(cluster.get_map().version, version);
    });
  }
}

TEST(StoreRestart, NeedsNoOperatorIfSparesAreGoneOrTwoMembersReturnEmpty) {
  for (const bool are_spares_gone : {false, true}) {
    SimulationOptions options = make_store_restart_options(3, Durability::kMemory);
    options.cluster.spare_count = 2;
    run_scenario(options, [&](Scenario& scenario) {
      scenario.cluster.get_store().restart_members();
      scenario.cluster.restart_managers();
      if (are_spares_gone) {
        for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
          if (server->info.starts_as_spare) server->crash(CrashKind::kPowerLoss);
        }
      } else {
        for (const ChainPosition position : {kHead, kTail})
          scenario.cluster.restart_server(scenario.get_member(position));
      }
      scenario.wait_until("the recovered map", [&] { return !scenario.cluster.get_map().recoveries.empty(); });
      scenario.wait_for_repair();
      EXPECT_TRUE(take_probe_counts().contains("map_recovered_without_witness"));
    });
  }
}

TEST(StoreRestart, NeedsNoOperatorIfTwoServersCrashAtAnyTimeAroundItAndReturnEmpty) {
  for (const uint32_t server_count : {3, 5}) {
    SimulationOptions options =
        make_store_restart_options(server_count, Durability::kMemory, /*has_explicit_names=*/true);
    options.cluster.range_count = server_count;
    options.cluster.max_thread_count = 2;
    options.cluster.spare_count = server_count == 5 ? 1 : 0;
    options.workload.worker_count = 1;
    const auto script = [](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      Random& random = scenario.scheduler.get_random();
      const Duration period = random.draw_choice<Duration>({5ms, 200ms, 1500ms});
      const auto draw_delay = [&] { return Duration(random.draw_integer(0, period.count())); };
      for (uint64_t count = random.draw_integer(1, 2); count > 0; --count) {
        scenario.scheduler.schedule_task(draw_delay(), [&cluster, restarts_managers = random.draw_boolean()] {
          cluster.get_store().restart_members();
          if (restarts_managers) cluster.restart_managers();
        });
      }
      for (const ChainPosition position : {kHead, kTail}) {
        SimulatedServer& server = scenario.get_member(position);
        const Duration crash_delay = draw_delay();
        const CrashKind kind = random.draw_choice({CrashKind::kProcessExit, CrashKind::kPowerLoss});
        scenario.scheduler.schedule_task(crash_delay, [&server, kind] { server.crash(kind); });
        scenario.scheduler.schedule_task(crash_delay + 1us + draw_delay(), [&, is_erased = random.draw_boolean(30)] {
          if (is_erased) server.data_disk.restore_image({});
          cluster.restart_server(server);
        });
      }
      scenario.train_for(2 * period + 3s);
      EXPECT_TRUE(cluster.get_manager(0).node.get_status().store_status.is_ok());
    };
    run_scenario(options, script, 30);
  }
}

TEST(StoreRestart, AProcessThatLostPowerBeforeItConfirmedDoesNotHideAnEmptyReturn) {
  run_scenario(make_store_restart_options(3, Durability::kDisk, /*has_explicit_names=*/true), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    SimulatedServer& witness = scenario.get_member(kHead);
    witness.crash(CrashKind::kPowerLoss);
    cluster.get_store().restart_members();
    cluster.restart_managers();
    const RuleId rule = scenario.hold_frames(match_frames(FrameType::kMapFenceRequest));
    SimulatedServer& successor = cluster.restart_server(witness);
    scenario.scheduler.run_for(300ms);
    successor.crash(CrashKind::kPowerLoss);
    successor.data_disk.restore_image({});
    scenario.network.remove_rule(rule);
    cluster.restart_server(successor);
    scenario.scheduler.run_for(5s);
    EXPECT_FALSE(cluster.get_map().recoveries.empty());
  });
}

// The lost maps serve nothing, but the former member would refuse a recovered map that needs its replica.
TEST(StoreRestart, ARangeWithoutAConfirmedMemberWaitsForItsFormerMembers) {
  for (const bool is_member_removed : {false, true}) {
    SimulationOptions options = make_store_restart_options(3, Durability::kMemory);
    options.cluster.replica_count = 2;
    options.cluster.limits.copy_delay = 1s;
    options.workload.worker_count = 0;
    run_scenario(options, [&](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      SimulatedServer& former_member = scenario.get_member(kHead);
      SimulatedServer& member = scenario.get_member(kMiddle);
      RuleId isolation = scenario.isolate_process(former_member);
      scenario.wait_for_eviction(former_member);
      scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));
      const VirtualStore::Records image = cluster.get_store().records;
      const MapVersion version = cluster.get_map().version;

      const RuleId joiner_isolation = scenario.isolate_process(scenario.get_joiner(), RuleEffect::kRefuse);
      member.crash(CrashKind::kPowerLoss);
      scenario.network.remove_rule(isolation);
      scenario.wait_until("a later map", [&] { return former_member.nodes[0].get_map().version > version; });
      isolation = scenario.isolate_process(former_member, RuleEffect::kRefuse);
      revert_manager_disks(scenario, image);
      scenario.network.remove_rule(joiner_isolation);
      scenario.scheduler.run_for(3s);
      is_member_removed ? accept_loss_of_server(scenario, member) : void(cluster.restart_server(member));
      expect_wait_for_servers(scenario, {&former_member});

      scenario.network.remove_rule(isolation);
      scenario.scheduler.run_for(1s);
      accept_loss_of_server(scenario, member);
      scenario.wait_for_repair();
      EXPECT_FALSE(take_probe_counts().contains("abandoned_history_kept"));
    });
  }
}

/// Returns whether a recovery abandons the later map of a former member, after both members have crashed.
bool is_former_member_abandoned(bool has_snapshots) {
  SimulationOptions options = make_store_restart_options(3, Durability::kMemory);
  if (!has_snapshots) {
    options.cluster.limits = {.copy_window_bytes = 1, .snapshot_step_bytes = 1};  // A sync for each row.
    options.workload.initial_row_count = 1000;
  }
  options.workload.worker_count = 0;
  Scenario scenario(options, /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  Cluster& cluster = scenario.cluster;
  SimulatedServer& former_member = scenario.get_member(kTail);
  Worker& writer = scenario.open_worker("writer");
  RuleId isolation = scenario.isolate_process(former_member);
  scenario.wait_for_eviction(former_member);
  scenario.wait_for_success(writer.push({scenario.create_row()}));
  if (has_snapshots) scenario.scheduler.run_for(1s);
  const VirtualStore::Records image = cluster.get_store().records;
  const MapVersion version = cluster.get_map().version;

  for (const ChainPosition position : {kHead, kMiddle})
    EXPECT_EQ(scenario.get_member(position).nodes[0].build_heartbeat().replicas.at(0).snapshot_epoch != kNoEpoch,
              has_snapshots);
  scenario.crash_members();
  scenario.network.remove_rule(isolation);
  scenario.wait_until("a later map", [&] { return former_member.nodes[0].get_map().version > version; });
  isolation = scenario.isolate_process(former_member);
  revert_manager_disks(scenario, image);
  restore_power(cluster);
  scenario.scheduler.run_for(5s);
  scenario.network.remove_rule(isolation);
  scenario.scheduler.run_for(5s);
  if (former_member.nodes[0].build_heartbeat().abandoning_recovery) return true;
  scenario.finish();
  return false;
}

// The crashed members confirm the map with their log files, but a rebuild also needs the former member.
TEST(StoreRestart, ARangeWhoseMembersHaveOnlyLogsWaitsForItsFormerMember) {
  EXPECT_FALSE(is_former_member_abandoned(/*has_snapshots=*/false));
}

// Expected failure: the former member cannot tell that the lost map served nothing.
TEST(StoreRestart, AFormerMemberWithALostMapRejoins) {
  const bool is_abandoned = is_former_member_abandoned(/*has_snapshots=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_abandoned), "is_abandoned");
}

TEST(StoreRestart, ARangeWhoseMembersHaveSnapshotsNeedsNoFormerMember) {
  run_scenario(make_store_restart_options(3, Durability::kMemory), [](Scenario& scenario) {
    SimulatedServer& former_member = scenario.get_member(kTail);
    const RuleId isolation = scenario.isolate_process(former_member);
    scenario.wait_for_eviction(former_member);
    scenario.train_for(2s);
    scenario.cluster.get_store().restart_members();
    scenario.crash_members();
    scenario.cluster.restart_managers();
    restore_power(scenario.cluster);
    scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));
    scenario.network.remove_rule(isolation);
  });
}

/// Returns the map that a manager proposes if it hears no member of the range except `survivor`.
ClusterMap make_eviction_map(ClusterMap map, ServerId survivor) {
  ++map.version;
  map.lineage.push_back(1);
  RangeConfig& range = map.ranges.front();
  ++range.epoch;
  for (ServerRecord& record : map.servers) {
    if (!range.has_member(record.info.id)) {
      range.joiners.push_back(record.info.id);
    } else if (record.info.id != survivor) {
      record.state = ServerState::kEvicted;
      range.former_members.push_back({record.info.id, range.epoch});
    }
  }
  range.members = {survivor};
  map.record_serving_epoch(range);
  return map;
}

TEST(StoreRestart, AnEvictionThatCommitsAfterTheRollbackWaitsForTheEvictedServers) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    SimulationOptions options = make_store_restart_options(3, durability);
    options.cluster.spare_count = 1;
    run_scenario(options, [](Scenario& scenario) {
      Cluster& cluster = scenario.cluster;
      SimulatedServer& stale_server = scenario.get_member(kTail);
      const std::vector current_servers = {&scenario.get_member(kHead), &scenario.get_member(kMiddle)};
      const MapVersion version = cluster.get_map().version;
      VirtualStore::Records image = cluster.get_store().records;
      image[kMapKey] = encode_record(make_eviction_map(cluster.get_map(), stale_server.info.id));
      for (const SimulatedServer* server : current_servers) scenario.isolate_process(*server);
      revert_manager_disks(scenario, image);
      scenario.wait_until("the read of the eviction", [&] { return cluster.get_map().version > version; });
      expect_wait_for_servers(scenario, current_servers);
      EXPECT_EQ(stale_server.nodes[0].get_map().version, version);
    });
  }
}

TEST(StoreRestart, AnEvictionThatCommitsAfterTheRollbackWaitsAlsoIfTheRemainingMemberHasRestarted) {
  SimulationOptions options = make_store_restart_options(3, Durability::kDisk);
  options.cluster.spare_count = 1;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const std::vector current_servers = {&scenario.get_member(kHead), &scenario.get_member(kMiddle)};
    SimulatedServer& stale_server = scenario.get_member(kTail);
    const MapVersion version = cluster.get_map().version;
    VirtualStore::Records image = cluster.get_store().records;
    image[kMapKey] = encode_record(make_eviction_map(cluster.get_map(), stale_server.info.id));
    for (const SimulatedServer* server : current_servers) scenario.isolate_process(*server);
    revert_manager_disks(scenario, image);
    const SimulatedServer& successor = cluster.restart_server(stale_server);
    scenario.wait_until("the read of the eviction", [&] { return cluster.get_map().version > version; });
    expect_wait_for_servers(scenario, current_servers);
    EXPECT_EQ(successor.nodes[0].get_map().version, version);
  });
}

TEST(StoreRestart, LosesNothingIfAnOperatorRemovesAMemberThatIsGone) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    run_scenario(make_store_restart_options(3, durability), [](Scenario& scenario) {
      scenario.cluster.get_store().restart_members();
      scenario.cluster.restart_managers();
      SimulatedServer& head = scenario.get_member(kHead);
      head.crash(CrashKind::kPowerLoss);
      expect_wait_for_servers(scenario, {&head});
      accept_loss_of_server(scenario, head);
      scenario.cluster.add_server();
      scenario.wait_for_repair();
    });
  }
}

TEST(StoreRestart, TheEarlierProcessOfASilentServerDoesNotCountAsItsReturn) {
  run_scenario(make_store_restart_options(3, Durability::kMemory, /*has_explicit_names=*/true), [](Scenario& scenario) {
    std::vector servers = {&scenario.get_member(kHead), &scenario.get_member(kTail)};
    for (SimulatedServer*& server : servers) {
      server->crash(CrashKind::kPowerLoss);
      server = &scenario.cluster.restart_server(*server);
      scenario.train_for(2s);
    }
    for (SimulatedServer* server : servers) server->pause();
    scenario.cluster.get_store().restart_members();
    expect_wait_for_servers(scenario, servers);
  });
}

TEST(StoreRestart, ARemovedMemberThatHasFollowedALostSplitRefusesTheRecoveredMap) {
  run_scenario(make_store_restart_options(3, Durability::kMemory), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const VirtualStore::Records image = cluster.get_store().records;
    SimulatedServer& server = scenario.get_member(kHead);
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) cluster.get_manager(index).pause();
    for (const ChainPosition position : {kMiddle, kTail})
      scenario.isolate_process(scenario.get_member(position), RuleEffect::kRefuse);
    ASSERT_TRUE(try_split_range(scenario, UINT64_MAX / 2));
    cluster.get_store().is_available = false;
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) cluster.get_manager(index).resume();
    scenario.wait_until("the split", [&] { return server.nodes[0].get_map().ranges.size() == 2; });

    scenario.network.remove_all_rules();
    const RuleId isolation = scenario.isolate_process(server, RuleEffect::kRefuse);
    revert_manager_disks(scenario, image);
    cluster.get_store().is_available = true;
    expect_wait_for_servers(scenario, {&server});
    accept_loss_of_server(scenario, server);
    scenario.wait_until("the recovered map", [&] { return cluster.get_map().ranges.size() == 1; });
    cluster.get_store().is_available = false;
    scenario.network.remove_rule(isolation);
    scenario.wait_until("the refusal", [&] { return !server.nodes[0].build_heartbeat().map_error.empty(); });
    server.crash();
  });
}

}  // namespace
}  // namespace chainps::simulation
