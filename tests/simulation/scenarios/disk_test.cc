#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

const SimulationOptions kSpillOptions{
    .cluster = {.limits = {.joiner_log_bytes = 300, .copy_window_bytes = 1, .copy_memory_timeout = 1h}}};

SimulationOptions make_durable_options(uint32_t server_count = 5) {
  return {.cluster = {.server_count = server_count,
                      .range_count = 2,
                      .limits = {.copy_window_bytes = 1, .snapshot_step_bytes = 1, .compaction_slack_bytes = 0},
                      .durability = Durability::kDisk}};
}

void cycle_power(Scenario& scenario, const Task& while_off = [] {}) {
  cut_power(scenario.cluster, scenario.scheduler.get_random());
  while_off();
  restore_power(scenario.cluster);
}

/// The joiners of range 0 will echo entries, but no chunks of rows, until ServerLimits::copy_memory_timeout.
void stall_copies(Scenario& scenario) {
  scenario.workload.get_history().had_full_server = true;
  for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
    if (!scenario.get_range().has_member(server->info.id)) server->memory.set_limit_bytes(0);
  }
}

/// Inverts one byte in the first half of each file. A second call with an equal `random` repairs the unchanged files.
void corrupt_files(VirtualDisk& disk, Random& random) {
  const uint64_t seed = random.draw_bits();
  for (const auto& [path, file] : disk.files)
    file->content.at(Random(seed ^ hash_string(path)).draw_integer(0, file->content.size() / 2)) ^= std::byte{0xff};
}

void wait_for_idle_disks(Scenario& scenario) {
  scenario.workload.stop_training();
  scenario.wait_for_pending_calls();
  scenario.wait_for_repair();
  scenario.scheduler.run_for(3s);
}

TEST(JoinerLog, ARebuildReadsTheSpilledEntries) {
  run_scenario(kSpillOptions, [](Scenario& scenario) {
    SimulatedServer& former_member = scenario.get_member(kMiddle);
    former_member.pause();
    scenario.wait_for_eviction(former_member);
    stall_copies(scenario);
    scenario.train_for(200ms);
    scenario.expect_progress();
    scenario.crash_members();
    scenario.end_faults();
    scenario.wait_until("the rebuild", [&] { return scenario.cluster.is_repaired(); });
    EXPECT_TRUE(take_probe_counts().contains("joiner_log_file_read"));
    wait_for_idle_disks(scenario);
    for (const SimulatedServer* server : scenario.cluster.list_live_servers())
      EXPECT_FALSE(list_data_directory(server->data_disk).has_cluster_files());
  });
}

TEST(JoinerLog, AJoinerWithAFullDiskConfirmsNothingAndIsReplaced) {
  run_scenario(kSpillOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    SimulatedServer& former_member = scenario.get_member(kMiddle);
    former_member.pause();
    scenario.wait_for_eviction(former_member);
    stall_copies(scenario);
    SimulatedServer& joiner = scenario.get_joiner();
    joiner.data_disk.capacity_bytes = 0;
    const Call* last_pull = nullptr;
    for (int count = 0; count < 5; ++count) last_pull = &worker.pull({scenario.create_row()});
    scenario.scheduler.run_until([&] { return last_pull->status.has_value(); }, 2s);
    EXPECT_TRUE(last_pull->status && last_pull->status->is_ok());
    EXPECT_FALSE(scenario.cluster.get_map().is_available(joiner.info.id));
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) server->memory.set_limit_bytes(SIZE_MAX);
    scenario.wait_for_repair();
  });
}

TEST(DiskDurability, SurvivesASecondPowerLossInEachEpochOfTheRecovery) {
  for (uint64_t epoch_count = 0; epoch_count <= 3; ++epoch_count) {
    run_scenario(make_durable_options(), [&](Scenario& scenario) {
      const Epoch epoch = scenario.get_range().epoch + epoch_count;
      cycle_power(scenario);
      scenario.wait_until("the epoch", [&] { return scenario.get_range().epoch >= epoch; });
      scenario.train_for(scenario.scheduler.get_random().draw_duration(1ms, 200ms));
      cycle_power(scenario);
    });
  }
}

/// Expects a wait for the dead members at `positions`, and removes them as `status` advises.
void remove_awaited_members(Scenario& scenario, const std::vector<ChainPosition>& positions) {
  std::vector<ServerId> expected_servers;
  expected_servers.reserve(positions.size());
  for (const ChainPosition position : positions) expected_servers.push_back(scenario.get_member(position).info.id);
  scenario.scheduler.run_for(5s);
  EXPECT_TRUE(std::ranges::is_permutation(run_advised_removal(scenario), expected_servers));
}

TEST(DiskDurability, RecoversOnceAMachineThatDoesNotReturnIsRemoved) {
  run_scenario(make_durable_options(), [](Scenario& scenario) {
    cut_power_of_servers(scenario.cluster, scenario.scheduler.get_random());
    for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) {
      if (server != &scenario.get_member(kTail)) scenario.cluster.restart_server(*server);
    }
    remove_awaited_members(scenario, {kTail});
    scenario.wait_for_repair();
  });
}

// Expected failure: nothing shows that the other two disks have the pushes after the last heartbeat.
TEST(DiskDurability, RecoversWithoutAMachineThatDoesNotReturn) {
  Scenario scenario(make_durable_options(), /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  cut_power_of_servers(scenario.cluster, scenario.scheduler.get_random());
  for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) {
    if (server != &scenario.get_member(kTail)) scenario.cluster.restart_server(*server);
  }
  EXPECT_THROW(scenario.wait_for_repair(), Violation);
}

TEST(DiskDurability, SurvivesAPowerLossAfterASplit) {
  bool has_loaded_continuation = false;
  run_scenario(make_durable_options(), [&](Scenario& scenario) {
    ASSERT_TRUE(try_split_range(scenario, RingPosition{1} << 62));
    scenario.train_for(kHeartbeatInterval);
    scenario.expect_progress();
    cycle_power(scenario);
    scenario.wait_for_repair();
    has_loaded_continuation |= take_probe_counts().contains("continuation_loaded");
  });
  EXPECT_TRUE(has_loaded_continuation);
}

TEST(DiskDurability, UsesAnOldFileOnlyTogetherWithTheJoinerLog) {
  SimulationOptions options = make_durable_options();
  options.cluster.range_count = 1;
  run_scenario(options, [](Scenario& scenario) {
    SimulatedServer& former_member = scenario.get_member(kTail);
    former_member.crash();
    scenario.wait_for_eviction(former_member);
    stall_copies(scenario);
    scenario.train_for(200ms);
    scenario.expect_progress();
    cycle_power(scenario, [&] {
      for (const ServerId member : scenario.get_range().members)
        scenario.cluster.get_server(member).data_disk.files.clear();
    });
    remove_awaited_members(scenario, {kHead, kMiddle});
  });
}

TEST(DiskDurability, SurvivesCorruptFilesOnTwoMembers) {
  run_scenario(make_durable_options(3), [](Scenario& scenario) {
    wait_for_idle_disks(scenario);
    cycle_power(scenario, [&] {
      for (const ChainPosition position : {kMiddle, kTail}) {
        corrupt_files(scenario.get_member(position).data_disk, scenario.scheduler.get_random());
      }
    });
    remove_awaited_members(scenario, {kMiddle, kTail});
  });
}

TEST(DiskDurability, WaitsAndKeepsTheFilesWhileAllAreCorrupt) {
  run_scenario(make_durable_options(3), [](Scenario& scenario) {
    const auto toggle_corruption = [&] {
      Random random(1);
      for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) corrupt_files(server->data_disk, random);
    };
    wait_for_idle_disks(scenario);
    cycle_power(scenario, toggle_corruption);
    scenario.scheduler.run_for(5s);
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      EXPECT_EQ(server->find_role(scenario.get_range()), nullptr);
    }
    const StatusResponse status = scenario.cluster.get_manager(0).node.get_status();
    EXPECT_TRUE(status.stalled_ranges.at(0).reason.starts_with("waiting for a server with readable files"));
    cycle_power(scenario, toggle_corruption);
  });
}

TEST(DiskDurability, ReplacesAServerWhoseDiskFails) {
  run_scenario(make_durable_options(), [](Scenario& scenario) {
    SimulatedServer& server = scenario.get_member(kMiddle);
    server.data_disk.capacity_bytes = 0;
    scenario.wait_for_eviction(server);
    scenario.expect_progress();
  });
}

TEST(DiskDurability, KeepsOneFilePerReplicaAndThoseOfOtherClusters) {
  run_scenario(make_durable_options(3), [](Scenario& scenario) {
    std::string foreign_path;
    cycle_power(scenario, [&] {
      const DataFileName name{
          .cluster = ClusterId{2}, .map_version = MapVersion{UINT64_MAX}, .server = scenario.get_member(kTail).info.id};
      foreign_path = "data/" + name.format_text();
      for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) {
        auto& files = server->data_disk.files;
        files[foreign_path] = std::make_shared<VirtualDisk::File>(*files.begin()->second);
      }
    });
    scenario.train_for(3s);
    wait_for_idle_disks(scenario);
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      const auto is_data_file = [](const auto& entry) { return !entry.first.starts_with("data/configuration-"); };
      EXPECT_EQ(std::ranges::count_if(server->data_disk.files, is_data_file),
                scenario.cluster.get_map().ranges.size() + 1);
      EXPECT_TRUE(server->data_disk.files.contains(foreign_path));
    }
  });
}

TEST(DiskDurability, AJoinersSnapshotEndsWhilePushesCreateManyRows) {
  SimulationOptions options = make_durable_options(3);
  options.workload = {.initial_row_count = 1, .new_row_percent = 100, .max_call_interval = 20ms};
  const auto script = [](Scenario& scenario) {
    VirtualDisk& disk = scenario.cluster.restart_server(scenario.get_member(kTail)).data_disk;
    disk.min_latency = disk.max_latency = 40ms;
    scenario.wait_for_repair();
  };
  run_scenario(options, script, 3);
}

TEST(DiskDurability, ARestartedServerDoesNotJoinItsEarlierProcess) {
  run_scenario(make_durable_options(3), [](Scenario& scenario) {
    SimulatedServer& survivor = scenario.get_member(kHead);
    for (const ChainPosition position : {kMiddle, kTail}) scenario.get_member(position).crash();
    scenario.train_for(1s);
    cut_power(survivor, scenario.scheduler.get_random());
    const ServerId successor = scenario.cluster.restart_server(survivor).info.id;
    scenario.wait_until("the admission", [&] { return scenario.cluster.get_map().is_available(successor); });
    EXPECT_FALSE(scenario.get_range().has_joiner(successor));
  });
}

TEST(DiskDurability, AnOldDiskFromBeforeTheFirstEpochOfItsServerIsNotTheMostAdvanced) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Scenario scenario({.cluster = {.server_count = 3, .range_count = 1, .durability = Durability::kDisk}}, seed, false);
    scenario.wait_until("the first map", [&] { return scenario.cluster.get_map().version != kNoMapVersion; });
    SimulatedServer& server = scenario.get_member(kMiddle);
    scenario.cluster.permit_false_verdicts();
    const RuleId rule = scenario.isolate_process(server, RuleEffect::kStopProxy);
    scenario.start();
    // Its first map makes it a former member, which writes a snapshot without rows.
    scenario.cluster.get_store().is_available = false;
    scenario.network.remove_rule(rule);
    scenario.train_for(1s);
    const VirtualDisk::Image image = server.data_disk.take_image();
    scenario.cluster.get_store().is_available = true;
    scenario.wait_for_repair();

    // No server adopts the last epoch.
    ClusterMap map = scenario.cluster.get_map();
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    ++map.ranges[0].epoch;
    publish_successor_map(scenario, map);
    server.data_disk.restore_image(image);
    scenario.finish();
  }
}

}  // namespace
}  // namespace chainps::simulation
