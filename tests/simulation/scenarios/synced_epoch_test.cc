// With memory durability and fewer than three participants, a server that may be alive is not one of the two failures.
#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

const SimulationOptions kOneChainOptions{.cluster = {.server_count = 3, .range_count = 1}};
/// A snapshot takes a sync for each row, and no former member can catch up.
const SimulationOptions kSlowSnapshotOptions{
    .cluster = {.server_count = 3,
                .range_count = 1,
                .limits = {.replay_log_bytes = 0, .copy_window_bytes = 1, .snapshot_step_bytes = 1}},
    .workload = {.initial_row_count = 1000, .new_row_percent = 0}};

SimulatedServer& evict_tail(Scenario& scenario) {
  SimulatedServer& server = scenario.get_member(kTail);
  server.pause();
  scenario.wait_for_eviction(server);
  return server;
}

void push_new_row(Scenario& scenario) {
  scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));
}

void cut_power_of_members(Scenario& scenario) {
  for (const ServerId member : scenario.get_range().members)
    cut_power(scenario.cluster.get_server(member), scenario.scheduler.get_random());
}

bool has_synced_snapshot(Scenario& scenario, const SimulatedServer& server) {
  const RangeConfig& range = scenario.get_range();
  const Replica* replica = server.nodes[range.get_thread_index(server.info)].get_replicas().find_replica(range.id);
  return replica->build_report().snapshot_epoch == range.epoch;
}

bool has_synced_snapshots(Scenario& scenario) {
  return std::ranges::all_of(scenario.get_range().members, [&](ServerId member) {
    return has_synced_snapshot(scenario, scenario.cluster.get_server(member));
  });
}

void expect_no_live_member(Scenario& scenario) {
  scenario.train_for(10s);
  for (const ServerId member : scenario.get_range().members)
    EXPECT_FALSE(scenario.cluster.get_server(member).is_alive());
}

void expect_full_repair(Scenario& scenario) {
  scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
  EXPECT_FALSE(scenario.cluster.has_reported_loss());
}

TEST(SyncedEpoch, APauseAndTwoCrashesLoseNothingBeforeAndAfterTheSnapshots) {
  for (const bool has_snapshots : {false, true}) {
    run_scenario(kSlowSnapshotOptions, [&](Scenario& scenario) {
      SimulatedServer& paused = evict_tail(scenario);
      if (has_snapshots) scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
      push_new_row(scenario);
      ASSERT_EQ(has_synced_snapshots(scenario), has_snapshots);
      cut_power_of_members(scenario);
      paused.resume();
      scenario.train_for(3s);
      restore_power(scenario.cluster);
      expect_full_repair(scenario);
    });
  }
}

TEST(SyncedEpoch, APauseTwoCrashesAndAWipeOfEtcdLoseNothing) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    SimulatedServer& paused = evict_tail(scenario);
    push_new_row(scenario);
    scenario.train_for(200ms);
    cut_power_of_members(scenario);
    scenario.cluster.get_store().restore_snapshot({});
    scenario.cluster.restart_managers();
    paused.resume();
    restore_power(scenario.cluster);
    expect_full_repair(scenario);
  });
}

TEST(SyncedEpoch, TheNextEpochAcknowledgesNothingWhileTheStoredMapCallsTheFilesCurrent) {
  run_scenario(kSlowSnapshotOptions, [](Scenario& scenario) {
    SimulatedServer& paused = evict_tail(scenario);
    scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
    Worker& worker = scenario.open_worker("writer");
    scenario.train_for(200ms);
    VirtualDisk& disk = scenario.cluster.get_server(scenario.get_range().members.back()).data_disk;
    disk.added_latency = 200ms;
    paused.resume();
    scenario.wait_until("an epoch without syncs", [&] { return !scenario.get_range().is_synced(); });
    scenario.wait_for_success(worker.push({scenario.create_row()}));
    EXPECT_FALSE(read_configuration(disk).map.ranges.at(0).is_synced());
    scenario.cluster.end_disk_faults();
    expect_full_repair(scenario);
  });
}

TEST(SyncedEpoch, ASurvivorThatCannotStoreTheMapDoesNotBlockTheRepairedChain) {
  for (const ChainPosition position : {kHead, kMiddle}) {
    for (const bool is_hung : {false, true}) {
      run_scenario(kOneChainOptions, [&](Scenario& scenario) {
        SimulatedServer& paused = evict_tail(scenario);
        Worker& worker = scenario.open_worker("writer");
        scenario.train_for(200ms);
        VirtualDisk& disk = scenario.get_member(position).data_disk;
        disk.is_hung = is_hung;
        if (!is_hung) disk.capacity_bytes = 0;
        paused.resume();
        scenario.wait_until("an epoch without syncs", [&] { return !scenario.get_range().is_synced(); });
        for (int count = 0; count < 5; ++count) {
          const Call& push = worker.push({scenario.create_row()});
          scenario.train_for(2s);
          EXPECT_TRUE(push.status) << "position " << int{position} << ", is_hung " << is_hung << ", push " << count;
        }
        scenario.cluster.end_disk_faults();
        expect_full_repair(scenario);
      });
    }
  }
}

TEST(SyncedEpoch, AMembersFullDiskGetsNoOtherServerEvicted) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    SimulatedServer& paused = evict_tail(scenario);
    scenario.train_for(200ms);
    const MapVersion version = scenario.cluster.get_map().version;
    scenario.get_member(kHead).data_disk.capacity_bytes = 0;
    scenario.train_for(5s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
    scenario.cluster.end_disk_faults();
    paused.resume();
    expect_full_repair(scenario);
  });
}

TEST(SyncedEpoch, TwoCrashesBeforeTheFirstWriteLoseNothing) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) server->data_disk.is_hung = true;
    SimulatedServer& paused = evict_tail(scenario);
    cut_power_of_members(scenario);
    scenario.cluster.end_disk_faults();
    paused.resume();
    restore_power(scenario.cluster);
    expect_full_repair(scenario);
  });
}

TEST(SyncedEpoch, ASoleMemberAfterFalseVerdictsMayCrash) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    scenario.cluster.permit_false_verdicts();
    const RuleId rule = scenario.network.add_rule(
        {.sources = {&scenario.get_member(kHead).get_host(), &scenario.get_member(kTail).get_host()},
         .is_bidirectional = true,
         .effect = RuleEffect::kStopProxy});
    scenario.wait_until("a sole member", [&] { return scenario.get_range().members.size() == 1; });
    push_new_row(scenario);
    cut_power_of_members(scenario);
    scenario.network.remove_rule(rule);
    restore_power(scenario.cluster);
    scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
  });
}

TEST(SyncedEpoch, TheSurvivorOfTwoPowerLossesServesAfterTheRemovalThatStatusAdvises) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    const std::array dead_servers = {&scenario.get_member(kHead), &scenario.get_member(kTail)};
    for (SimulatedServer* server : dead_servers) server->crash(CrashKind::kPowerLoss);
    scenario.train_for(5s);
    const std::string reason = scenario.cluster.get_manager(0).node.get_status().stalled_ranges.at(0).reason;
    const std::string command = reason.substr(reason.find("chainps remove"));
    for (const SimulatedServer* server : dead_servers) {
      EXPECT_NE(command.find(fmt::format("{:016x}", to_underlying(server->info.id))), std::string::npos) << reason;
      request_server_action(scenario, ServerAction::kRemove, *server);
      scenario.train_for(300ms);
    }
    push_new_row(scenario);
  });
}

TEST(SyncedEpoch, OneEmptyOrOldDirectoryLosesNothing) {
  for (const bool is_empty : {false, true}) {
    run_scenario(kOneChainOptions, [&](Scenario& scenario) {
      SimulatedServer& paused = evict_tail(scenario);
      SimulatedServer& head = scenario.get_member(kHead);
      scenario.train_for(100ms);
      const VirtualDisk::Image image = is_empty ? VirtualDisk::Image{} : head.data_disk.take_image();
      push_new_row(scenario);
      cut_power_of_members(scenario);
      head.data_disk.restore_image(image);
      paused.resume();
      scenario.cluster.restart_server(head);
      scenario.train_for(3s);
      restore_power(scenario.cluster);
      expect_full_repair(scenario);
    });
  }
}

TEST(SyncedEpoch, TheOldRowsAreNotServedIfBothDirectoriesAreDestroyed) {
  Scenario scenario(kOneChainOptions, /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  SimulatedServer& paused = evict_tail(scenario);
  push_new_row(scenario);
  cut_power_of_members(scenario);
  for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) server->data_disk.restore_image({});
  paused.resume();
  restore_power(scenario.cluster);
  expect_no_live_member(scenario);
}

TEST(SyncedEpoch, TheOldRowsAreNotServedIfTheOnlyDirectoryIsOldOrLacksItsSnapshot) {
  for (const bool is_old : {false, true}) {
    Scenario scenario(kOneChainOptions, /*seed=*/1, /*is_traced=*/false);
    scenario.start();
    SimulatedServer& paused = evict_tail(scenario);
    scenario.train_for(200ms);
    ASSERT_TRUE(has_synced_snapshots(scenario));
    VirtualDisk& disk = scenario.get_member(kHead).data_disk;
    const VirtualDisk::Image image = disk.take_image();
    push_new_row(scenario);
    scenario.train_for(200ms);
    scenario.crash_members();
    scenario.train_for(2s);
    scenario.get_member(kMiddle).data_disk.restore_image({});
    if (is_old) {
      disk.restore_image(image);
    } else {
      std::erase_if(disk.files, [](const auto& entry) { return entry.first.ends_with(".snapshot"); });
      scenario.cluster.restart_managers();  // They and the map then know only an index that any rebuild reaches.
      ClusterMap map = scenario.cluster.get_map();
      map.ranges.front().min_rebuilt_index = kNoLogIndex + 1;
      publish_successor_map(scenario, std::move(map));
    }
    paused.resume();
    restore_power(scenario.cluster);
    expect_no_live_member(scenario);
  }
}

void truncate_snapshots(VirtualDisk& disk) {
  for (const auto& [path, file] : disk.files) {
    if (path.ends_with(".snapshot")) file->content.resize(file->synced_bytes = 100);
  }
}

TEST(SyncedEpoch, TheCompleteLogOfOneMemberReplacesTheTruncatedSnapshotOfTheOther) {
  for (const bool is_head_damaged : {false, true}) {
    run_scenario(kSlowSnapshotOptions, [&](Scenario& scenario) {
      SimulatedServer& damaged = scenario.get_member(is_head_damaged ? kHead : kMiddle);
      SimulatedServer& intact = scenario.get_member(is_head_damaged ? kMiddle : kHead);
      intact.data_disk.added_latency = 2ms;
      SimulatedServer& paused = evict_tail(scenario);
      scenario.wait_until("the first snapshot", [&] { return has_synced_snapshot(scenario, damaged); });
      push_new_row(scenario);
      scenario.train_for(50ms);
      ASSERT_FALSE(has_synced_snapshot(scenario, intact));
      cut_power_of_members(scenario);
      truncate_snapshots(damaged.data_disk);
      paused.resume();
      restore_power(scenario.cluster);
      // Nothing proves that the other log is complete, so the range waits for an operator, and is not reported lost.
      scenario.wait_until("the rebuild", [&] {
        const Role* role = paused.find_role(scenario.get_range());
        return role != nullptr && role->find_awaited_removal() == damaged.info.id;
      });
      scenario.train_for(5s);
      EXPECT_TRUE(scenario.get_range().members.empty());
      EXPECT_FALSE(scenario.cluster.has_reported_loss());
      accept_loss_of_server(scenario, damaged);
      expect_full_repair(scenario);
    });
  }
}

TEST(SyncedEpoch, TheRangeIsReportedLostIfBothSnapshotsAreTruncated) {
  Scenario scenario(kOneChainOptions, /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  SimulatedServer& paused = evict_tail(scenario);
  scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
  push_new_row(scenario);
  scenario.train_for(200ms);
  scenario.crash_members();
  scenario.train_for(2s);
  for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) truncate_snapshots(server->data_disk);
  scenario.cluster.restart_managers();  // Neither they nor the map then know an applied index.
  ClusterMap map = scenario.cluster.get_map();
  map.ranges.front().min_rebuilt_index = kNoLogIndex;
  publish_successor_map(scenario, std::move(map));
  paused.resume();
  restore_power(scenario.cluster);
  EXPECT_THROW(scenario.train_for(10s), Violation);  // MapHistory does not know of the damage, and expects no loss.
  EXPECT_TRUE(scenario.cluster.has_reported_loss());
}

/// Ends with two members that have snapshots, and a joiner that has dropped its former replica.
void return_tail_as_joiner(Scenario& scenario) {
  SimulatedServer& paused = evict_tail(scenario);
  scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
  scenario.train_for(500ms);
  scenario.hold_frames(match_frames(FrameType::kStreamEnd));
  paused.resume();
  scenario.wait_until("the joiner", [&] { return scenario.get_range().has_joiner(paused.info.id); });
}

TEST(SyncedEpoch, TwoCrashesSoonAfterARebuildAreNoLoss) {
  for (const bool has_rebuild : {false, true}) {
    Scenario scenario(kSlowSnapshotOptions, /*seed=*/1, /*is_traced=*/false);
    scenario.start();
    if (has_rebuild) {
      SimulatedServer& paused = evict_tail(scenario);
      scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
      scenario.crash_members();
      scenario.train_for(1s);
      restore_power(scenario.cluster);
      paused.resume();
      scenario.wait_until("three members", [&] { return scenario.get_range().members.size() == 3; });
    }
    return_tail_as_joiner(scenario);
    scenario.crash_members();
    scenario.train_for(10s);
    EXPECT_FALSE(scenario.cluster.has_reported_loss());
  }
}

TEST(SyncedEpoch, RestartedManagersRefuseAnOldDirectoryBesideAnEmptyOne) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    SimulationOptions options = kOneChainOptions;
    options.cluster.durability = durability;
    Scenario scenario(options, /*seed=*/1, /*is_traced=*/false);
    scenario.start();
    SimulatedServer& paused = scenario.get_member(kTail);
    paused.pause();
    scenario.wait_for_eviction(paused);
    scenario.train_for(200ms);
    const VirtualDisk::Image image = scenario.get_member(kHead).data_disk.take_image();
    push_new_row(scenario);
    scenario.train_for(200ms);
    scenario.crash_members();
    scenario.train_for(2s);
    scenario.cluster.restart_managers();
    scenario.get_member(kHead).data_disk.restore_image(image);
    scenario.get_member(kMiddle).data_disk.restore_image({});
    paused.resume();
    restore_power(scenario.cluster);
    expect_no_live_member(scenario);
  }
}

TEST(SyncedEpoch, RestartedManagersAcceptACurrentDirectoryBesideAnEmptyOne) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    SimulationOptions options = kOneChainOptions;
    options.cluster.durability = durability;
    run_scenario(options, [](Scenario& scenario) {
      SimulatedServer& paused = evict_tail(scenario);
      push_new_row(scenario);
      scenario.train_for(200ms);
      scenario.crash_members();
      scenario.train_for(2s);
      scenario.cluster.restart_managers();
      scenario.get_member(kMiddle).data_disk.restore_image({});
      paused.resume();
      restore_power(scenario.cluster);
      expect_full_repair(scenario);
    });
  }
}

TEST(SyncedEpoch, ACorruptMarkerOfAnOutdatedStopDoesNotHideTheLogOfTheNextProcess) {
  run_scenario(kSlowSnapshotOptions, [](Scenario& scenario) {
    SimulatedServer& stopped = scenario.get_member(kTail);
    begin_server_stop(scenario, stopped);
    scenario.wait_until("the exit", [&] { return !stopped.is_alive(); });
    scenario.wait_for_eviction(stopped);
    scenario.train_for(200ms);
    scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
    for (const auto& [path, file] : stopped.data_disk.files) {
      if (path.ends_with(".stopped")) file->content.back() ^= std::byte{1};
    }
    scenario.cluster.restart_server(stopped);
    scenario.wait_until("the copy", [&] { return !scenario.get_range().joiners.empty(); });
    push_new_row(scenario);
    ASSERT_EQ(scenario.get_range().members.size(), 2);
    cut_power_of_members(scenario);
    restore_power(scenario.cluster);
    expect_full_repair(scenario);
  });
}

TEST(SyncedEpoch, AFormerMemberDropsItsReplicaForTheCopyAndTwoCrashesStillLoseNothing) {
  run_scenario(kSlowSnapshotOptions, [](Scenario& scenario) {
    SimulatedServer& paused = evict_tail(scenario);
    scenario.wait_until("the snapshots", [&] { return has_synced_snapshots(scenario); });
    scenario.train_for(200ms);
    paused.resume();
    scenario.wait_until("the copy", [&] { return !scenario.get_range().joiners.empty(); });
    EXPECT_TRUE(scenario.get_range().former_members.empty());
    EXPECT_FALSE(scenario.get_range().is_synced());
    push_new_row(scenario);
    ASSERT_EQ(scenario.get_range().members.size(), 2);
    cut_power_of_members(scenario);
    scenario.train_for(3s);
    restore_power(scenario.cluster);
    expect_full_repair(scenario);
  });
}

TEST(SyncedEpoch, TheFilesAreCompactedAndAreRemovedAfterTheRepair) {
  SimulationOptions options = kOneChainOptions;
  options.cluster.limits.compaction_slack_bytes = 0;
  options.workload.new_row_percent = 0;
  const auto script = [](Scenario& scenario) {
    SimulatedServer& paused = evict_tail(scenario);
    const VirtualDisk& disk = scenario.get_member(kHead).data_disk;
    Worker& worker = scenario.open_worker("writer");
    const auto measure_peak_bytes = [&](int step_count) {
      size_t peak_bytes = 0;
      for (int step = 0; step < step_count; ++step) {
        scenario.wait_for_success(worker.pull({&scenario.workload.get_history().rows.front()}));
        peak_bytes = std::max(peak_bytes, disk.count_used_bytes());
      }
      return peak_bytes;
    };
    scenario.workload.stop_training();
    const size_t early_bytes = measure_peak_bytes(500);
    EXPECT_LT(measure_peak_bytes(5000), 2 * early_bytes);
    paused.resume();
    expect_full_repair(scenario);
    scenario.train_for(1s);
    for (const auto& [path, file] : disk.files)
      EXPECT_TRUE(path.starts_with("data/configuration-") || path.ends_with(".started")) << path;
  };
  run_scenario(options, script, 2);
}

TEST(SyncedEpoch, OnlyAFewSnapshotsAreWrittenAtATime) {
  SimulationOptions options = kSlowSnapshotOptions;
  options.cluster.range_count = 12;
  options.cluster.max_thread_count = 1;
  const auto script = [](Scenario& scenario) {
    evict_tail(scenario);
    const auto count_snapshots = [&] {
      return std::ranges::count_if(scenario.get_member(kHead).data_disk.files,
                                   [](const auto& entry) { return entry.first.ends_with(".snapshot"); });
    };
    scenario.scheduler.run_for(20ms);
    EXPECT_EQ(count_snapshots(), 4);
    scenario.wait_until("all snapshots", [&] { return count_snapshots() == 12; });
  };
  run_scenario(options, script, 2);
}

TEST(SyncedEpoch, ARangeWithAThirdParticipantWritesNothing) {
  run_scenario({.cluster = {.server_count = 3, .spare_count = 1, .range_count = 1}}, [](Scenario& scenario) {
    evict_tail(scenario);
    push_new_row(scenario);
    for (const SimulatedServer* server : scenario.cluster.list_live_servers())
      EXPECT_EQ(server->data_disk.count_used_bytes(), 0);
  });
}

TEST(SyncedEpoch, AFullDiskAcknowledgesNothingUntilAThirdServerTakesPart) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    scenario.get_member(kHead).data_disk.capacity_bytes = 0;
    evict_tail(scenario);
    const Call& push = worker.push({scenario.create_row()});
    scenario.train_for(3s);
    EXPECT_FALSE(push.status);
    scenario.cluster.add_server();
    scenario.wait_for_success(push);
  });
}

TEST(SyncedEpoch, SnapshotsBoundTheMapWhileJoinersKeepCrashing) {
  SimulationOptions options = kSlowSnapshotOptions;
  options.cluster.limits.snapshot_step_bytes = kMiB;
  const auto script = [](Scenario& scenario) {
    SimulatedServer* server = &scenario.get_member(kTail);
    for (size_t count = 0; count < 3 * kMaxJoinerHistorySize; ++count) {
      server = &scenario.cluster.restart_server(*server);
      scenario.wait_until("the copy", [&] { return scenario.get_range().has_joiner(server->info.id); });
      scenario.train_for(10ms);
      server->crash();
      scenario.train_for(200ms);
      ASSERT_EQ(scenario.get_range().members.size(), 2);
      ASSERT_LE(scenario.get_range().joiner_history.size(), kMaxJoinerHistorySize + 2);
    }
  };
  run_scenario(options, script, 2);
}

/// The managers receive nothing of the stops, and then find the ports closed.
void stop_servers_unheard(Scenario& scenario, const std::vector<SimulatedServer*>& servers) {
  scenario.train_for(1s);
  scenario.hold_frames(match_frames(FrameType::kStopNotice));
  for (SimulatedServer* server : servers) begin_server_stop(scenario, *server, [] {}, /*power_loss_percent=*/0);
  scenario.wait_until("the exits", [&] { return std::ranges::none_of(servers, &SimulatedServer::is_alive); });
  scenario.train_for(5s);
  for (const SimulatedServer* server : servers) EXPECT_TRUE(scenario.cluster.get_map().has_crashed(server->info.id));
}

TEST(UnheardStop, TheLastServerDoesNotServeAlone) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    stop_servers_unheard(scenario, {&scenario.get_member(kHead), &scenario.get_member(kTail)});
    EXPECT_GT(scenario.get_range().members.size(), 1);
  });
}

TEST(UnheardStop, TheSavedModelIsNotReportedLost) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    stop_servers_unheard(scenario, scenario.cluster.list_live_servers());
    restore_power(scenario.cluster);
    expect_full_repair(scenario);
  });
}

TEST(UnheardStop, AnUnheardCrashIsReportedOnceTheDirectoriesShowIt) {
  run_scenario(kOneChainOptions, [](Scenario& scenario) {
    cut_power_of_members(scenario);
    scenario.train_for(5s);
    restore_power(scenario.cluster);
    scenario.wait_until("the report of the loss", [&] { return scenario.get_range().is_lost; });
  });
}

}  // namespace
}  // namespace chainps::simulation
