#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

SimulatedServer& make_paused_former_member(Scenario& scenario) {
  SimulatedServer& former_member = scenario.get_member(kMiddle);
  former_member.pause();
  scenario.wait_for_eviction(former_member);
  return former_member;
}

using testing::Combine;
using testing::Values;

const auto kPositions = Values(kHead, kMiddle, kTail);
const auto kCrashKinds = Values(CrashKind::kProcessExit, CrashKind::kPowerLoss);

using SingleCrash = testing::TestWithParam<std::tuple<ChainPosition, CrashKind>>;
INSTANTIATE_TEST_SUITE_P(Members, SingleCrash, Combine(kPositions, kCrashKinds));

TEST_P(SingleCrash, IsRepairedOntoTheNextServer) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const auto [position, kind] = GetParam();
    scenario.get_member(position).crash(kind);
  });
}

TEST_P(SingleCrash, IsRepairedOntoASpareInRingOrder) {
  run_scenario({.cluster = {.spare_count = 1}, .checks_latency = true}, [](Scenario& scenario) {
    const auto [position, kind] = GetParam();
    scenario.get_member(position).crash(kind);
    scenario.wait_for_repair();
    EXPECT_TRUE(scenario.get_member(position).info.starts_as_spare);
  });
}

TEST_P(SingleCrash, ToleratesARestartFasterThanDetection) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const auto [position, kind] = GetParam();
    SimulatedServer& server = scenario.get_member(position);
    server.crash(kind);
    scenario.cluster.restart_server(server);
  });
}

using DoubleCrash = testing::TestWithParam<std::tuple<ChainPosition, CrashKind, Duration>>;
INSTANTIATE_TEST_SUITE_P(Survivors, DoubleCrash, Combine(kPositions, kCrashKinds, Values<Duration>(0ms, 5ms, 520ms)));

TEST_P(DoubleCrash, LosesNothingAndResumesInTime) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const auto [survivor, kind, interval] = GetParam();
    std::vector<ServerId> victims = scenario.get_range().members;
    victims.erase(victims.begin() + survivor);
    scenario.scheduler.get_random().shuffle_elements(victims);
    scenario.cluster.get_server(victims[0]).crash(kind);
    scenario.scheduler.run_for(interval);
    scenario.cluster.get_server(victims[1]).crash(kind);
  });
}

TEST(Crash, TwoOfThreeServersTrainOnAfterAPowerLoss) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    run_scenario({.cluster = {.server_count = 3, .durability = durability}, .checks_latency = true},
                 [](Scenario& scenario) {
                   scenario.get_member(kMiddle).crash(CrashKind::kPowerLoss);
                   scenario.train_for(4s);
                   const StatusResponse status = scenario.cluster.get_manager(0).node.get_status();
                   EXPECT_FALSE(status.is_healthy);
                   EXPECT_TRUE(status.stalled_ranges.empty());
                   EXPECT_EQ(scenario.get_range().members.size(), 2);
                 });
  }
}

TEST(Crash, TrainingContinuesOnTheLastServer) {
  run_scenario({.cluster = {.server_count = 3}, .checks_latency = true}, [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    scenario.get_member(kTail).crash();
    scenario.train_for(3s);
  });
}

TEST(Crash, ARangeWithoutSurvivorsIsLostAndServesNothing) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("reader");
    TrackedRow* row = scenario.create_row();
    scenario.wait_for_success(worker.push({row}));
    for (const ChainPosition position : {kHead, kMiddle, kTail})
      scenario.cluster.restart_server(scenario.get_member(position));
    EXPECT_EQ(scenario.wait_for_call(worker.pull({row})).code, StatusCode::kDataLoss);
    EXPECT_TRUE(scenario.get_range().is_lost);
  });
}

TEST(Crash, ANewWorkerLearnsOfATotalLossAlthoughASpareIsSilent) {
  run_scenario({.cluster = {.server_count = 3, .spare_count = 1}}, [](Scenario& scenario) {
    scenario.cluster.list_live_servers().back()->crash(CrashKind::kPowerLoss);
    scenario.train_for(1s);
    scenario.crash_members();
    const Call& open = scenario.workload.start_worker("late").get_record().get_open_call();
    EXPECT_EQ(scenario.wait_for_call(open).code, StatusCode::kDataLoss);
  });
}

TEST(Crash, AFormerMemberIsRebuiltAfterBothOtherMembersDieDuringTheCopy) {
  run_scenario({.cluster = {.limits = {.copy_window_bytes = 1}}, .workload = {.initial_row_count = 1000}},
               [](Scenario& scenario) {
                 Worker& worker = scenario.open_worker("writer");
                 SimulatedServer& former_member = scenario.get_member(kMiddle);
                 former_member.pause();
                 scenario.wait_for_eviction(former_member);
                 TrackedRow* row = scenario.create_row();
                 scenario.wait_for_success(worker.push({row}));

                 scenario.crash_members();
                 former_member.resume();
                 EXPECT_EQ(scenario.count_applied_pushes(worker, row), 1);
                 EXPECT_TRUE(take_probe_counts().contains("rebuild"));
               });
}

/// `rule` applies to the log entries that the source has sent before its crash.
void crash_source_of_rebuild(NetworkRule rule, const std::function<void(Scenario&)>& check_outcome) {
  const SimulationOptions options{.cluster = {.range_count = 1, .limits = {.copy_window_bytes = 1}},
                                  .workload = {.initial_row_count = 1000}};
  rule.frame_filter = match_frames(FrameType::kJoinerLogBatch);
  run_scenario(options, [&](Scenario& scenario) {
    SimulatedServer& former_member = make_paused_former_member(scenario);
    SimulatedServer& source = scenario.get_joiner();
    scenario.network.add_rule(rule);
    scenario.crash_members();
    former_member.resume();
    scenario.wait_for_delivery(match_frames(FrameType::kJoinerLogRequest));
    scenario.scheduler.run_for(10ms);
    source.crash(CrashKind::kPowerLoss);
    scenario.cluster.restart_server(source);
    scenario.train_for(2s);
    check_outcome(scenario);
  });
}

TEST(Crash, ARangeIsLostWithTheOnlySourceOfItsRebuild) {
  crash_source_of_rebuild({}, [](Scenario& scenario) { EXPECT_TRUE(scenario.get_range().is_lost); });
}

TEST(Crash, ARebuildFinishesWithEntriesThatArriveAfterTheCrashOfItsSource) {
  crash_source_of_rebuild({.effect = RuleEffect::kDelay, .delay = 200ms},
                          [](Scenario& scenario) { scenario.expect_progress(); });
}

TEST(Crash, AFinishedRebuildKeepsItsLinksWhileItWaitsForItsPromotion) {
  const SimulationOptions options{.cluster = {.server_count = 4, .range_count = 1, .limits = {.copy_window_bytes = 1}},
                                  .workload = {.initial_row_count = 1000}};
  run_scenario(options, [](Scenario& scenario) {
    SimulatedServer& former_member = make_paused_former_member(scenario);
    SimulatedServer& source = scenario.get_joiner();
    for (const ServerId member : scenario.get_range().members) scenario.cluster.get_server(member).pause();
    former_member.resume();
    scenario.wait_for_delivery(match_frames(FrameType::kJoinerLogRequest));
    scenario.cluster.get_store().is_available = false;
    scenario.train_for(10s);
    ASSERT_TRUE(scenario.get_range().rebuild);
    for (const ServerNode& node : source.nodes) {
      for (const LinkReport& link : node.build_heartbeat().links) EXPECT_LT(link.silence, 2 * kHeartbeatInterval);
    }
  });
}

}  // namespace
}  // namespace chainps::simulation
