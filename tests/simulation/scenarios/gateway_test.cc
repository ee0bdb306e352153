#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

TEST(Gateway, AWorkerThatReachesOnlyOneMemberTrainsThroughIt) {
  for (const ChainPosition reachable : {kHead, kMiddle, kTail}) {
    run_scenario({.cluster = {.range_count = 1}, .checks_latency = true}, [&](Scenario& scenario) {
      Worker& worker = scenario.open_worker("writer");
      for (const ChainPosition position : {kHead, kMiddle, kTail}) {
        if (position == reachable) continue;
        scenario.hold_frames(scenario.get_member(position), worker);
        scenario.hold_frames(worker, scenario.get_member(position));
      }
      TrackedRow* row = scenario.create_row();
      scenario.wait_for_success(worker.push({row}));
      EXPECT_EQ(scenario.count_applied_pushes(worker, row), 1);
    });
  }
}

const SimulationOptions kGroupedOptions{
    .cluster = {.max_thread_count = 4}, .workload = {.group_ranges = true}, .checks_latency = true};

TEST(Gateway, GroupsSurviveTheFailureOfAnyMemberWhileRequestsAreRelayed) {
  for (const ChainPosition position : {kHead, kMiddle, kTail}) {
    for (const CrashKind kind : {CrashKind::kProcessExit, CrashKind::kPowerLoss}) {
      const auto script = [&](Scenario& scenario) {
        Worker& worker = scenario.open_worker("writer");
        TrackedRows rows;
        for (size_t index = 0; index < 5; ++index) rows.push_back(scenario.create_row(index));
        scenario.wait_for_success(worker.push(rows));
        scenario.train_for(50ms);
        const Call& push = worker.push(rows);
        scenario.wait_for_delivery([](const Buffer& frame) {
          return match_frames(Operation::kStage)(frame) && get_header<RequestHeader>(frame).get_gateway();
        });
        scenario.get_member(position).crash(kind);
        scenario.wait_for_success(push);
        for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(worker, row), 2);
        EXPECT_TRUE(take_probe_counts().contains("relayed_request"));
      };
      run_scenario(kGroupedOptions, script, 5);
    }
  }
}

}  // namespace
}  // namespace chainps::simulation
