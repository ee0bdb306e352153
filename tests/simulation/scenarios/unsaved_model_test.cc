// A range that returns from its files is synced until a checkpoint has its pushes.
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "scenarios/checkpoint_steps.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

SimulationOptions make_options_without_checkpoints(uint32_t server_count = 5) {
  return {.cluster = {.server_count = server_count, .range_count = 3, .checkpoint_delay = 24h}};
}

void stop_and_start_servers(Scenario& scenario) {
  for (SimulatedServer* server : scenario.cluster.list_live_servers()) begin_server_stop(scenario, *server);
  scenario.wait_until("the exits", [&] { return scenario.cluster.list_live_servers().empty(); });
  restore_power(scenario.cluster);
}

void wait_for_unsaved_repair(Scenario& scenario) {
  scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
  EXPECT_TRUE(std::ranges::all_of(scenario.cluster.get_map().ranges, &RangeConfig::is_synced));
  EXPECT_FALSE(scenario.cluster.has_reported_loss());
}

TEST(UnsavedModel, SurvivesRepeatedPowerLossesInEachEpochOfTheRestart) {
  for (const bool includes_managers : {false, true}) {
    for (uint64_t epoch_count = 0; epoch_count <= 3; ++epoch_count) {
      run_scenario(make_options_without_checkpoints(3 + epoch_count % 2 * 2), [&](Scenario& scenario) {
        Cluster& cluster = scenario.cluster;
        Random& random = scenario.scheduler.get_random();
        stop_and_start_servers(scenario);
        for (int round = 0; round < 4; ++round) {
          const Epoch epoch = scenario.get_range().epoch + epoch_count;
          scenario.wait_until("the epoch",
                              [&] { return scenario.get_range().epoch >= epoch || cluster.is_repaired(); });
          scenario.train_for(random.draw_duration(100us, random.draw_choice<Duration>({5ms, 50ms, 1s})));
          includes_managers ? cut_power(cluster, random) : cut_power_of_servers(cluster, random);
          scenario.scheduler.run_for(random.draw_duration(1ms, 3s));
          restore_power(cluster);
        }
        wait_for_unsaved_repair(scenario);
      });
    }
  }
}

TEST(UnsavedModel, OnlyACheckpointThatBeganAfterTheRestartEndsTheSyncedEpochs) {
  run_scenario(make_options_without_checkpoints(), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const MapVersion earlier_version = cluster.get_map().version;
    stop_and_start_servers(scenario);
    cluster.record_checkpoint(cluster.get_map().cluster_id, earlier_version);
    scenario.train_for(3s);
    cluster.record_checkpoint(ClusterId{}, cluster.get_map().version);
    scenario.train_for(1s);
    wait_for_unsaved_repair(scenario);
    EXPECT_TRUE(cluster.get_manager(0).node.get_status().needs_checkpoint);

    ASSERT_EQ(wait_for_checkpoint(scenario, scenario.start_checkpoint({.is_shared = true})), StatusCode::kOk);
    const CheckpointSource& source = scenario.list_confirmed_checkpoints().back()->coordinator.get_manifest().source;
    cluster.record_checkpoint(source.cluster_id, source.map_version);
    scenario.train_for(1s);
    EXPECT_TRUE(std::ranges::none_of(cluster.get_map().ranges, &RangeConfig::is_synced));
    for (const SimulatedServer* server : cluster.list_live_servers()) {
      for (const auto& [path, file] : server->data_disk.files) EXPECT_FALSE(path.ends_with(".snapshot"));
    }
  });
}

TEST(UnsavedModel, ADrainCompletesAndItsDirectoryIsNotNeeded) {
  run_scenario(make_options_without_checkpoints(), [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    stop_and_start_servers(scenario);
    wait_for_unsaved_repair(scenario);
    SimulatedServer& drained = scenario.get_member(kMiddle);
    request_server_action(scenario, ServerAction::kDrain, drained);
    scenario.wait_until("the drain", [&] { return cluster.get_map().count_held_ranges(drained.info.id) == 0; });
    const std::vector<SimulatedServer*> servers = cluster.list_live_servers();
    cut_power_of_servers(cluster, scenario.scheduler.get_random());
    for (SimulatedServer* server : servers) {
      if (server != &drained) cluster.restart_server(*server);
    }
    wait_for_unsaved_repair(scenario);
  });
}

TEST(UnsavedModel, TheAdvisedRemovalKeepsTheOneIntactDirectoryInAnyOrderOfVerdicts) {
  for (const Duration verdict_delay : {0s, 1s}) {
    for (const size_t intact_index : {0, 1, 2}) {
      run_scenario(
          make_options_without_checkpoints(3),
          [&](Scenario& scenario) {
            Cluster& cluster = scenario.cluster;
            stop_and_start_servers(scenario);
            wait_for_unsaved_repair(scenario);
            scenario.train_for(1s);
            const std::vector<SimulatedServer*> servers = cluster.list_live_servers();
            // The survivors get further epochs, but acknowledge nothing in them.
            for (SimulatedServer* server : servers) server->data_disk.is_hung = true;
            for (SimulatedServer* server : servers) {
              server->crash();
              scenario.scheduler.run_for(verdict_delay);
            }
            cluster.end_disk_faults();
            for (SimulatedServer* server : servers) {
              if (server != servers[intact_index]) server->data_disk.restore_image({});
              cluster.restart_server(*server);
            }
            scenario.scheduler.run_for(5s);
            EXPECT_FALSE(contains_value(run_advised_removal(scenario), servers[intact_index]->info.id));
            wait_for_unsaved_repair(scenario);
          },
          3);
    }
  }
}

TEST(UnsavedModel, AMemberWithAFullDiskDoesNotHoldUpTraining) {
  run_scenario(make_options_without_checkpoints(), [](Scenario& scenario) {
    stop_and_start_servers(scenario);
    wait_for_unsaved_repair(scenario);
    scenario.get_member(kMiddle).data_disk.capacity_bytes = 0;
    for (int round = 0; round < 5; ++round) {
      scenario.train_for(1s);
      scenario.expect_progress();
    }
  });
}

}  // namespace
}  // namespace chainps::simulation
