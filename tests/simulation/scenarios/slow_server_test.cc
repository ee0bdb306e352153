#include "faults/slowdown.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

// Servers that make progress, but more slowly than their peers.
namespace chainps::simulation {
namespace {

SimulationOptions make_slow_server_options(uint32_t spare_count, uint32_t server_count = 5) {
  return {.cluster = {.server_count = server_count, .spare_count = spare_count, .range_count = server_count},
          .workload = {.operation_mask = kPushAndPullMask}};
}

ServerState get_listed_state(Scenario& scenario, const SimulatedServer& server) {
  return scenario.cluster.get_map().find_server(server.info.id)->state;
}

/// Slows a member down, and returns it 1 s after it has left the ring.
SimulatedServer& train_until_replacement(Scenario& scenario, Slowdown slowdown) {
  scenario.train_for(1s);
  SimulatedServer& server = scenario.get_member(kMiddle);
  slow_down_server(scenario, server, slowdown);
  for (int second = 0; second < 15 && contains_value(scenario.cluster.get_map().ring, server.info.id); ++second)
    scenario.train_for(1s);
  scenario.train_for(1s);
  EXPECT_FALSE(contains_value(scenario.cluster.get_map().ring, server.info.id));
  return server;
}

SimulatedServer& replace_slow_member(Scenario& scenario, Slowdown slowdown) {
  SimulatedServer& server = train_until_replacement(scenario, slowdown);
  EXPECT_EQ(get_listed_state(scenario, server), ServerState::kEvicted);
  return server;
}

void expect_no_replacement(Scenario& scenario) {
  scenario.train_for(3s);  // The start of a delay is a silence, which may cause a short absence.
  const MapVersion version = scenario.cluster.get_map().version;
  scenario.train_for(15s);
  EXPECT_EQ(scenario.cluster.get_map().version, version);
  EXPECT_TRUE(std::ranges::all_of(scenario.cluster.get_map().servers, &ServerRecord::is_available));
}

TEST(SlowServer, IsReplacedAndStaysOut) {
  for (const Slowdown slowdown : {Slowdown::kDelay, Slowdown::kLoss, Slowdown::kCpu}) {
    const auto script = [&](Scenario& scenario) {
      const SimulatedServer& server = replace_slow_member(scenario, slowdown);
      scenario.expect_progress(20ms);
      scenario.train_for(5s);
      EXPECT_EQ(get_listed_state(scenario, server), ServerState::kEvicted);
      EXPECT_TRUE(scenario.cluster.is_repaired());
    };
    SimulationOptions options = make_slow_server_options(1);
    options.cluster.min_failure_timeout = 200ms;  // An eviction for the silence at the start would hide the slowness.
    run_scenario(options, script, 4);
  }
}

TEST(SlowServer, IsReplacedWithTheDefaultTimeout) {
  for (const Slowdown slowdown : {Slowdown::kDelay, Slowdown::kLoss, Slowdown::kCpu}) {
    const auto script = [&](Scenario& scenario) {
      // It returns as a spare if the silence at the start of the fault has evicted it.
      train_until_replacement(scenario, slowdown);
      scenario.expect_progress(20ms);
    };
    run_scenario(make_slow_server_options(1), script, 2);
  }
}

TEST(SlowServer, ReturnsOnceACrashFindsNoSpare) {
  const auto script = [](Scenario& scenario) {
    const SimulatedServer& server = replace_slow_member(scenario, Slowdown::kDelay);
    scenario.get_member(kHead).crash();
    scenario.train_for(1s);
    EXPECT_EQ(get_listed_state(scenario, server), ServerState::kServing);
  };
  SimulationOptions options = make_slow_server_options(1);
  options.cluster.min_failure_timeout = 200ms;  // On an idle link, the start of the delay is a silence of 110 ms.
  run_scenario(options, script, 2);
}

TEST(SlowServer, APauseInAClusterWithLongRoundTripsEvictsNoOtherServer) {
  const auto script = [](Scenario& scenario) {
    for (SimulatedServer* server : scenario.cluster.list_live_servers())
      slow_down_server(scenario, *server, Slowdown::kDelay);
    scenario.train_for(5s);
    SimulatedServer& paused_server = scenario.get_member(kMiddle);
    const auto has_other_eviction = [&] {
      return std::ranges::any_of(scenario.cluster.get_map().servers, [&](const ServerRecord& record) {
        return record.info.id != paused_server.info.id && !record.is_available();
      });
    };
    paused_server.pause();
    scenario.workload.start_burst();
    EXPECT_FALSE(scenario.scheduler.run_until(has_other_eviction, 2s));
    paused_server.resume();
    scenario.workload.start_burst();
    EXPECT_FALSE(scenario.scheduler.run_until(has_other_eviction, 5s));
  };
  run_scenario(make_slow_server_options(1), script, 4);
}

TEST(SlowServer, ReturnsOnceARangeLacksAReplica) {
  const auto script = [](Scenario& scenario) {
    const SimulatedServer& server = replace_slow_member(scenario, Slowdown::kDelay);
    scenario.get_member(kHead).crash();
    scenario.train_for(1s);
    EXPECT_EQ(get_listed_state(scenario, server), ServerState::kServing);
  };
  SimulationOptions options = make_slow_server_options(1, 3);
  options.cluster.min_failure_timeout = 200ms;  // On an idle link, the start of the delay is a silence of 110 ms.
  run_scenario(options, script, 2);
}

TEST(SlowServer, BecomesTheSpareOfLastResort) {
  const auto script = [](Scenario& scenario) {
    const SimulatedServer& server = replace_slow_member(scenario, Slowdown::kDelay);
    scenario.wait_until("the readmission", [&] { return get_listed_state(scenario, server) == ServerState::kSpare; });
    scenario.get_member(kHead).crash();
    scenario.wait_for_repair();
    EXPECT_EQ(get_listed_state(scenario, server), ServerState::kSpare);
  };
  SimulationOptions options = make_slow_server_options(2);
  options.cluster.min_failure_timeout = 200ms;  // Otherwise it may be replaced for silence, and not for being slow.
  run_scenario(options, script, 10);
}

TEST(SlowServer, StaysWithoutASpare) {
  const auto script = [](Scenario& scenario) {
    slow_down_server(scenario, scenario.get_member(kMiddle), Slowdown::kDelay);
    expect_no_replacement(scenario);
  };
  run_scenario(make_slow_server_options(0), script, 2);
}

TEST(SlowServer, StaysInAClusterThatIsSlowEverywhere) {
  for (const Slowdown slowdown : {Slowdown::kDelay, Slowdown::kLoss, Slowdown::kCpu}) {
    const auto script = [&](Scenario& scenario) {
      for (SimulatedServer* server : scenario.cluster.list_live_servers())
        slow_down_server(scenario, *server, slowdown);
      expect_no_replacement(scenario);
    };
    run_scenario(make_slow_server_options(1), script, 2);
  }
}

}  // namespace
}  // namespace chainps::simulation
