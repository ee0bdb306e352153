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

/// The parameters are the number of servers, and how many members of range 0 crash.
using CutDuringRepair = testing::TestWithParam<std::tuple<uint32_t, uint32_t>>;
INSTANTIATE_TEST_SUITE_P(Sizes, CutDuringRepair, testing::Combine(testing::Values(6U, 8U), testing::Values(1U, 2U)));

/// Divides the live servers into two random sides of at least two, so that every member reaches another server.
NetworkRule draw_server_cut(Cluster& cluster, Random& random) {
  NetworkRule rule{.is_bidirectional = random.draw_boolean(70),
                   .effect = random.draw_choice({RuleEffect::kHold, RuleEffect::kRefuse})};
  while (rule.sources.size() < 2 || rule.destinations.size() < 2) {
    rule.sources = rule.destinations = {};
    for (const SimulatedServer* server : cluster.list_live_servers())
      (random.draw_boolean() ? rule.sources : rule.destinations).push_back(&server->get_host());
  }
  return rule;
}

TEST_P(CutDuringRepair, StopsNoTrainingWhileItLasts) {
  const auto script = [](Scenario& scenario) {
    Random& random = scenario.scheduler.get_random();
    scenario.train_for(1s);
    for (uint32_t index = 0; index < std::get<1>(GetParam()); ++index)
      scenario.get_member(static_cast<ChainPosition>(index)).crash();
    scenario.wait_until("the repair begins", [&] { return !scenario.get_range().joiners.empty(); });
    scenario.scheduler.run_for(random.draw_duration(20us, random.draw_choice({1ms, 10ms, 50ms})));
    scenario.network.add_rule(draw_server_cut(scenario.cluster, random));
    for (int count = 0; count < 4; ++count) {
      scenario.expect_progress();
      scenario.train_for(2s);
    }
  };
  run_scenario({.cluster = {.server_count = std::get<0>(GetParam()), .range_count = 4}, .checks_latency = true},
               script);
}

TEST(LinkCut, SparesThatReachNoServerAreNotTriedOneAfterAnother) {
  const auto script = [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    for (const SimulatedServer* spare : servers) {
      if (!spare->info.starts_as_spare) continue;
      for (const SimulatedServer* server : servers) {
        if (server == spare) continue;
        scenario.hold_frames(*spare, *server);
        scenario.hold_frames(*server, *spare);
      }
    }
    scenario.train_for(1s);
    scenario.get_member(kHead).crash();
    scenario.expect_progress();
    scenario.train_for(2s);
  };
  run_scenario({.cluster = {.server_count = 4, .spare_count = 4, .range_count = 4}, .checks_latency = true}, script);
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
