#include <gmock/gmock.h>

#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

TEST(SoleMember, ItsFirstCompleteJoinerIsPromotedAtOnceAndFeedsTheOther) {
  const SimulationOptions options{
      .cluster = {.spare_count = 2, .range_count = 1, .limits = {.copy_window_bytes = 1, .copy_memory_timeout = 20s}},
      .workload = {.initial_row_count = 400, .new_row_percent = 0},
      .checks_latency = true};
  const auto script = [](Scenario& scenario) {
    const ServerId survivor = scenario.get_range().members.back();
    const std::vector victims = {&scenario.get_member(kHead), &scenario.get_member(kMiddle)};
    for (SimulatedServer* victim : victims) victim->crash();
    for (const SimulatedServer* victim : victims) scenario.wait_for_eviction(*victim);
    const std::vector<ServerId> joiners = scenario.get_range().joiners;
    ASSERT_EQ(joiners.size(), 2);
    // Without memory, a joiner goes on echoing entries but asks for no more rows.
    SimulatedServer& slow_joiner = scenario.cluster.get_server(joiners[1]);
    const size_t limit_bytes = slow_joiner.memory.get_limit_bytes();
    scenario.exhaust_memory(slow_joiner);
    for (int count = 0; count < 500 && scenario.get_range().members.size() == 1; ++count) scenario.train_for(10ms);
    EXPECT_THAT(scenario.get_range().members, testing::ElementsAre(survivor, joiners[0]));
    EXPECT_THAT(scenario.get_range().joiners, testing::ElementsAre(joiners[1]));
    slow_joiner.memory.set_limit_bytes(limit_bytes);
    scenario.wait_for_repair();
  };
  run_scenario(options, script, 3);
}

}  // namespace
}  // namespace chainps::simulation
