#include "base/test_hooks.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

// A slow server advises its clients to use other gateways.
namespace chainps::simulation {
namespace {

/// Below the limits for a failure, so the map stays the same.
constexpr Duration kSlowIterationDuration = 10ms;
constexpr Duration kSlowNetworkDelay = 20ms;

SimulationOptions make_shedding_options(uint32_t max_thread_count) {
  return {.cluster = {.server_count = 6, .range_count = 6, .max_thread_count = max_thread_count},
          .workload = {.worker_count = 4,
                       .max_rows_per_call = 8,
                       .max_call_interval = 20ms,
                       .operation_mask = kPushAndPullMask,
                       .group_ranges = true}};
}

uint32_t get_max_shed_percent(const SimulatedServer& server) {
  uint32_t percent = 0;
  for (const ServerNode& node : server.nodes) percent = std::max(percent, node.build_heartbeat().load.shed_percent);
  return percent;
}

/// Returns the replies that `server` sends to clients during a second of training.
uint64_t measure_reply_count(Scenario& scenario, const SimulatedServer& server) {
  const auto count_replies = [&] {
    uint64_t count = 0;
    for (const ServerNode& node : server.nodes) count += node.get_clients().get_counters().reply_count;
    return count;
  };
  const uint64_t initial_count = count_replies();
  scenario.train_for(1s);
  return count_replies() - initial_count;
}

RuleId delay_packets(Scenario& scenario, const SimulatedServer& server) {
  return scenario.network.add_rule(
      {.sources = {&server.get_host()}, .effect = RuleEffect::kDelay, .delay = kSlowNetworkDelay});
}

void expect_only_shedding_server(Scenario& scenario, const SimulatedServer* shedding_server) {
  for (const SimulatedServer* server : scenario.cluster.list_live_servers())
    EXPECT_EQ(get_max_shed_percent(*server), server == shedding_server ? 100 : 0) << server->info.name;
}

/// `slow_down` makes the server slow until the end of all faults.
void check_shedding(uint32_t max_thread_count, const std::function<void(Scenario&, SimulatedServer&)>& slow_down) {
  const auto script = [&](Scenario& scenario) {
    const auto count_replies = [](const SimulatedServer* server) {
      return server->nodes.front().get_clients().get_counters().reply_count;
    };
    scenario.train_for(500ms);
    SimulatedServer& server = *std::ranges::max(scenario.cluster.list_live_servers(), {}, count_replies);
    const uint64_t usual_reply_count = measure_reply_count(scenario, server);
    expect_only_shedding_server(scenario, nullptr);

    slow_down(scenario, server);
    scenario.train_for(1s);
    expect_only_shedding_server(scenario, &server);
    EXPECT_LT(measure_reply_count(scenario, server), usual_reply_count / 20);

    server.end_faults();
    scenario.network.remove_all_rules();
    scenario.wait_until("the end of the shedding", [&] { return get_max_shed_percent(server) == 0; });
    EXPECT_GT(measure_reply_count(scenario, server), usual_reply_count / 4);
  };
  run_scenario(make_shedding_options(max_thread_count), script, 2);
}

TEST(Shedding, ClientsAvoidAServerWhileItWaitsForACpu) {
  check_shedding(1, [](Scenario&, SimulatedServer& server) { server.set_iteration_duration(kSlowIterationDuration); });
}

TEST(Shedding, ClientsAvoidAllThreadsOfAServerWhileItsLinksLag) { check_shedding(4, delay_packets); }

TEST(Shedding, NoServerShedsInAClusterThatIsSlowEverywhere) {
  const auto script = [](Scenario& scenario) {
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) delay_packets(scenario, *server);
    scenario.train_for(8s);  // Any server may see the lag a little before its neighbours.
    expect_only_shedding_server(scenario, nullptr);
  };
  run_scenario(make_shedding_options(2), script, 1);
}

TEST(Shedding, DivertedClientsSurviveTheCrashOfTheirNewGateway) {
  for (const ChainPosition position : {kHead, kTail}) {
    const auto script = [&](Scenario& scenario) {
      delay_packets(scenario, scenario.get_member(kMiddle));
      scenario.train_for(1s);
      EXPECT_GT(take_probe_counts()["advice_adopted"], 0);
      scenario.get_member(position).crash();
      scenario.expect_progress();
      scenario.wait_for_repair();
    };
    run_scenario(make_shedding_options(2), script, 3);
  }
}

// A fragment on the new route may overtake those of an earlier push, which wait for the staging budget.
TEST(Shedding, LargePushesCompleteWhileTheirRoutesChange) {
  SimulationOptions options = make_shedding_options(2);
  options.cluster.limits.max_staging_budget_bytes = 1;
  const auto script = [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("trainer");
    for (size_t round = 0; round < 6; ++round) {
      SimulatedServer& server = *scenario.cluster.list_live_servers().at(round);
      server.set_iteration_duration(kSlowIterationDuration);
      for (size_t push_index = 0; push_index < 6; ++push_index) {
        TrackedRows rows;  // Each push with an even step has one row per fragment.
        for (size_t index = 0; index < 24; ++index) rows.push_back(scenario.create_row(index % 6));
        std::ranges::stable_sort(rows, {}, [](const TrackedRow* row) { return row->table->id; });
        worker.push(rows);
        scenario.train_for(40ms);
      }
      server.end_faults();
    }
    scenario.expect_progress();
    auto probe_counts = take_probe_counts();
    EXPECT_GT(probe_counts["advice_adopted"], 0);
    EXPECT_GT(probe_counts["advice_withdrawn"], 0);
  };
  run_scenario(options, script, 3);
}

}  // namespace
}  // namespace chainps::simulation
