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

}  // namespace
}  // namespace chainps::simulation
