#include "scenarios/scenario.h"

// Cuts between servers that all still reach the managers and the workers.
namespace chainps::simulation {
namespace {

/// Each character is the side of one server. An upper-case letter makes it a spare.
using ServerCut = testing::TestWithParam<std::tuple<std::string, RuleEffect, bool>>;
INSTANTIATE_TEST_SUITE_P(Sides, ServerCut,
                         testing::Combine(testing::Values("aab", "ababababAA", "ababab", "bbbaaaaAB", "abcaaaa"),
                                          testing::Values(RuleEffect::kHold, RuleEffect::kRefuse), testing::Bool()));

TEST_P(ServerCut, EndsInOneStableChoice) {
  const auto& [sides, effect, is_bidirectional] = GetParam();
  const uint32_t spare_count = std::ranges::count_if(sides, [](char side) { return std::isupper(side) != 0; });
  const uint32_t server_count = sides.size() - spare_count;
  const auto script = [&, sides = sides, rule = NetworkRule{.is_bidirectional = is_bidirectional, .effect = effect}](
                          Scenario& scenario) mutable {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    scenario.train_for(1s);
    std::map<int, Hosts> hosts_by_side;
    for (size_t index = 0; index < sides.size(); ++index)
      hosts_by_side[std::tolower(sides[index])].push_back(&servers[index]->get_host());
    for (auto first = hosts_by_side.begin(); first != hosts_by_side.end(); ++first) {
      for (auto second = std::next(first); second != hosts_by_side.end(); ++second) {
        rule.sources = first->second;
        rule.destinations = second->second;
        scenario.network.add_rule(rule);
      }
    }
    const auto count_available = [&] {
      return std::ranges::count_if(scenario.cluster.get_map().servers, &ServerRecord::is_available);
    };
    scenario.train_for(4s);
    const MapVersion version = scenario.cluster.get_map().version;
    scenario.train_for(8s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
    EXPECT_EQ(count_available(), hosts_by_side['a'].size());

    scenario.network.remove_all_rules();
    scenario.train_for(2s);
    EXPECT_EQ(count_available(), servers.size());
  };
  run_scenario({.cluster = {.server_count = server_count, .spare_count = spare_count, .range_count = server_count},
                .checks_latency = true},
               script, 2);
}

TEST(LinkCut, OfThreeServersTwoServeWhileOneLinkIsCut) {
  run_scenario({.cluster = {.server_count = 3}, .checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    scenario.hold_frames(scenario.get_member(kHead), scenario.get_member(kMiddle));
    scenario.train_for(10s);
    EXPECT_EQ(scenario.cluster.get_map().version, version + 1);
  });
}

}  // namespace
}  // namespace chainps::simulation
