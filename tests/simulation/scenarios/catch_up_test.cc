#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

SimulationOptions make_absence_options(ClusterOptions cluster) {
  cluster.range_count = 2;
  // A replay log that outgrows the rows is dropped, so they must be far larger than the pushes of an absence.
  return {.cluster = cluster, .workload = {.initial_row_count = 4000}};
}

uint64_t count_copied_row_bytes(Scenario& scenario) {
  uint64_t byte_count = 0;
  for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
    for (const ServerNode& node : server->nodes) byte_count += node.build_heartbeat().repair_traffic.row_bytes;
  }
  return byte_count;
}

/// Returns after the members at `positions` have been evicted, have missed entries, and have resumed.
void pause_members(Scenario& scenario, std::initializer_list<ChainPosition> positions, Duration absence) {
  std::vector<SimulatedServer*> servers;
  for (const ChainPosition position : positions) servers.push_back(&scenario.get_member(position));
  for (SimulatedServer* server : servers) server->pause();
  for (const SimulatedServer* server : servers) scenario.wait_for_eviction(*server);
  scenario.workload.start_burst();
  scenario.train_for(absence);
  for (SimulatedServer* server : servers) server->resume();
}

TEST(CatchUp, APausedMemberReturnsWithoutACopy) {
  for (const ClusterOptions& cluster : {ClusterOptions{.server_count = 3}, ClusterOptions{.server_count = 4},
                                        ClusterOptions{.server_count = 4, .spare_count = 1},
                                        ClusterOptions{.spare_count = 1, .durability = Durability::kDisk}}) {
    for (const ChainPosition position : {kHead, kMiddle, kTail}) {
      const auto script = [position](Scenario& scenario) {
        const ClusterMap original = scenario.cluster.get_map();
        pause_members(scenario, {position}, 800ms);
        scenario.wait_for_repair();
        scenario.train_for(2s);
        EXPECT_EQ(count_copied_row_bytes(scenario), 0);
        EXPECT_EQ(scenario.cluster.get_map().ring, original.ring);
        EXPECT_EQ(scenario.get_range().members, original.ranges[0].members);
      };
      run_scenario(make_absence_options(cluster), script, 2);
    }
  }
}

TEST(CatchUp, TwoPausedMembersReturnWithoutACopy) {
  run_scenario(make_absence_options({.spare_count = 2, .limits = {.copy_delay = 4s}}), [](Scenario& scenario) {
    pause_members(scenario, {kHead, kTail}, 100ms);
    scenario.wait_for_repair();
    EXPECT_EQ(count_copied_row_bytes(scenario), 0);
  });
}

TEST(CatchUp, AFormerMemberNeedsACopyOnceTheReplayLogIsDropped) {
  run_scenario(make_absence_options({.server_count = 3, .limits = {.replay_log_bytes = 0}}), [](Scenario& scenario) {
    pause_members(scenario, {kHead}, 800ms);
    scenario.wait_for_repair();
    EXPECT_GT(count_copied_row_bytes(scenario), 0);
  });
}

TEST(CatchUp, AJoinerThatLacksItsFormerMemberGetsACopy) {
  set_seeded_bug("joiner_lacks_standby");
  run_scenario(
      make_absence_options({.server_count = 3}),
      [](Scenario& scenario) {
        pause_members(scenario, {kHead}, 100ms);
        EXPECT_TRUE(scenario.wait_for_frame(match_frames(FrameType::kStreamChunk), 10s));
      },
      3);
  set_seeded_bug("");
}

TEST(CatchUp, ARefusedReplayIsFollowedByACopyWithoutABackoff) {
  set_seeded_bug("joiner_lacks_standby");
  const auto script = [](Scenario& scenario) {
    pause_members(scenario, {kHead}, 100ms);
    ASSERT_TRUE(scenario.wait_for_frame(match_frames(FrameType::kReplayRefusal), 10s));
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      for (const ServerNode& node : server->nodes) {
        const ServerHeartbeat heartbeat = node.build_heartbeat();
        EXPECT_EQ(std::ranges::count(heartbeat.replicas, ReplicaPhase::kOutOfMemory, &ReplicaReport::phase), 0);
      }
    }
    EXPECT_TRUE(scenario.wait_for_frame(match_frames(FrameType::kStreamChunk), 500ms));
    scenario.wait_for_repair();
  };
  run_scenario(make_absence_options({.server_count = 3}), script, 3);
  set_seeded_bug("");
}

TEST(CatchUp, ACrashVerdictStartsTheCopyAtOnce) {
  run_scenario(make_absence_options({.spare_count = 1}), [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    EXPECT_TRUE(scenario.wait_for_frame(match_frames(FrameType::kStreamChunk), 200ms));
  });
}

TEST(CatchUp, TheMembersCrashDuringIt) {
  run_scenario(
      make_absence_options({.spare_count = 2, .limits = {.copy_window_bytes = 1}}),
      [](Scenario& scenario) {
        pause_members(scenario, {kHead}, 500ms);
        for (int count = 0; count < 3; ++count) scenario.wait_for_delivery(match_frames(FrameType::kStreamReplay));
        scenario.crash_members();
        scenario.wait_for_repair();
        EXPECT_TRUE(take_probe_counts().contains("rebuild"));
      },
      4);
}

TEST(Suspicion, CallsResumeSoonAfterAPowerLoss) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.train_for(1s);
    scenario.get_member(kHead).crash(CrashKind::kPowerLoss);
    scenario.expect_progress(400ms);
  });
}

}  // namespace
}  // namespace chainps::simulation
