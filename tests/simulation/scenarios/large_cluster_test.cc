#include "scenarios/scenario.h"

// Clusters in which a survey covers only a small part of all pairs of servers.
namespace chainps::simulation {
namespace {

constexpr uint32_t kLargeServerCount = 36;

SimulationOptions make_large_options() {
  return {.cluster = {.server_count = kLargeServerCount,
                      .spare_count = 3,
                      .range_count = kLargeServerCount,
                      .max_thread_count = 1},
          .checks_latency = true};
}

size_t count_available_servers(Scenario& scenario) {
  return std::ranges::count_if(scenario.cluster.get_map().servers, &ServerRecord::is_available);
}

/// The parameter is the length of the runs of servers, of which every third is cut off.
using LargeCut = testing::TestWithParam<size_t>;
INSTANTIATE_TEST_SUITE_P(RunLengths, LargeCut, testing::Values(1, 12));

TEST_P(LargeCut, EvictsExactlyTheSmallerSide) {
  const auto script = [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    const auto is_cut_off = [](size_t index) { return index / GetParam() % 3 == 0; };
    NetworkRule rule{.is_bidirectional = true};
    for (size_t index = 0; index < servers.size(); ++index)
      (is_cut_off(index) ? rule.sources : rule.destinations).push_back(&servers[index]->get_host());
    scenario.train_for(1s);
    scenario.network.add_rule(rule);
    scenario.train_for(4s);
    for (size_t index = 0; index < servers.size(); ++index)
      EXPECT_NE(scenario.cluster.get_map().is_available(servers[index]->info.id), is_cut_off(index)) << index;

    scenario.network.remove_all_rules();
    scenario.train_for(2s);
    EXPECT_EQ(count_available_servers(scenario), servers.size());
  };
  run_scenario(make_large_options(), script, 2);
}

// From 250 servers on, heartbeats are sent less often.
TEST(LargeCluster, APausedThirdReturnsAndNoOtherServerIsEvicted) {
  const auto script = [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    scenario.train_for(1s);
    for (size_t index = 0; index < servers.size(); index += 3) servers[index]->pause();
    scenario.train_for(1s);
    for (size_t index = 0; index < servers.size(); ++index)
      EXPECT_EQ(scenario.cluster.get_map().is_available(servers[index]->info.id), index % 3 != 0) << index;
    for (size_t index = 0; index < servers.size(); index += 3) servers[index]->resume();
    scenario.train_for(1s);
    EXPECT_EQ(count_available_servers(scenario), servers.size());
  };
  run_scenario({.cluster = {.server_count = 252, .range_count = 252, .max_thread_count = 2}, .checks_latency = true},
               script, 1);
}

}  // namespace
}  // namespace chainps::simulation
