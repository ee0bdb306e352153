#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

TEST(Suspicion, AnEvictionFollowsTheTimeoutWithoutWaitingForAPeriodicHeartbeat) {
  const auto script = [](Scenario& scenario) {
    scenario.train_for(scenario.scheduler.get_random().draw_duration(1s, 2s));
    SimulatedServer& server = scenario.get_member(kMiddle);
    server.crash(CrashKind::kPowerLoss);
    const TimePoint fault_time = scenario.scheduler.get_time();
    scenario.wait_for_eviction(server);
    EXPECT_LT((scenario.scheduler.get_time() - fault_time) / 1ms, 125);
  };
  run_scenario({}, script, 20);
}

}  // namespace
}  // namespace chainps::simulation
