#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

/// Without replay logs, a returning server needs a copy of the rows.
constexpr SimulationOptions kFormerReplicaOptions{
    .cluster = {.server_count = 4,
                .range_count = 1,
                .limits = {.replay_log_bytes = 0, .copy_window_bytes = kKiB},
                .durability = Durability::kDisk},
    .workload = {.initial_row_count = 2000, .new_row_percent = 0}};

/// Returns once `servers` have been evicted, have missed entries, and have resumed without memory for a second replica.
void pause_full_servers(Scenario& scenario, const std::vector<SimulatedServer*>& servers) {
  for (SimulatedServer* server : servers) {
    scenario.exhaust_memory(*server, server->memory.get_allocated_bytes() / 4);
    server->pause();
  }
  for (const SimulatedServer* server : servers) scenario.wait_for_eviction(*server);
  scenario.train_for(500ms);
  for (SimulatedServer* server : servers) server->resume();
}

TEST(FormerReplica, TwoFullServersRejoinASoleMember) {
  const auto script = [](Scenario& scenario) {
    pause_full_servers(scenario, {&scenario.get_member(kHead), &scenario.get_member(kMiddle)});
    scenario.wait_for_repair();
  };
  run_scenario(kFormerReplicaOptions, script, 3);
}

TEST(FormerReplica, IsRebuiltFromItsFilesAfterItWasUnloaded) {
  SimulationOptions options = kFormerReplicaOptions;
  options.cluster.spare_count = 2;
  options.cluster.limits.copy_window_bytes = 1;  // The spare's copy then outlasts the members.
  options.workload.initial_row_count = 10'000;
  const auto script = [](Scenario& scenario) {
    pause_full_servers(scenario, {&scenario.get_member(kTail)});
    while (!take_probe_counts().contains("former_replica_unloaded")) {
      ASSERT_EQ(scenario.get_range().members.size(), 2);
      scenario.train_for(10ms);
    }
    scenario.crash_members();
    EXPECT_TRUE(scenario.wait_for_frame(match_frames(FrameType::kStreamBegin), 10s));
    EXPECT_TRUE(take_probe_counts().contains("unloaded_replica_loaded"));
    scenario.wait_for_repair();
  };
  run_scenario(options, script, 2);
}

}  // namespace
}  // namespace chainps::simulation
