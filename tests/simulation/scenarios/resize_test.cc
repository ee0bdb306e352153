#include <numeric>

#include "cluster/operator_actions.h"
#include "membership/decision/ring_decision.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

using CallStarter = std::function<const Call&(Scenario&, Worker&, const TrackedRows&)>;

bool is_request_or_reply(const Buffer& frame) {
  return get_frame_type(frame) == FrameType::kRequest || get_frame_type(frame) == FrameType::kReply;
}

/// For each message of a call that pushes or commits one update to each half of two ranges, splits both after it.
void split_after_each_message(const CallStarter& start_call) {
  constexpr RingPosition kQuarter = RingPosition{1} << 62;
  bool is_call_pending = true;
  int message_count = 0;
  const auto script = [&](Scenario& scenario) {
    TrackedRows rows;
    for (const RingPosition first : {0 * kQuarter, kQuarter, 2 * kQuarter, 3 * kQuarter}) {
      rows.push_back(scenario.workload.create_row({first, first + kQuarter - 1}));
    }
    const Call& call = start_call(scenario, scenario.open_worker("subject"), rows);
    for (int count = 0; count < message_count && !call.status; ++count) scenario.wait_for_delivery(is_request_or_reply);
    is_call_pending = is_call_pending || !call.status;

    const RuleId rule = scenario.hold_frames(is_request_or_reply);
    ASSERT_TRUE(try_split_range(scenario, kQuarter - 1) && try_split_range(scenario, (3 * kQuarter) - 1));
    scenario.scheduler.run_for(scenario.scheduler.get_random().draw_choice({20ms, 100ms}));  // Some or all servers.
    scenario.network.remove_rule(rule);
    scenario.wait_for_success(call);

    Worker& reader = scenario.open_worker("reader");
    scenario.wait_for_success(reader.sync());
    for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(reader, row), 1);
  };
  for (; std::exchange(is_call_pending, false); ++message_count) {
    run_scenario({.cluster = {.range_count = 2}, .workload = {.worker_count = 0}}, script, 4);
  }
  EXPECT_GT(message_count, 6);
}

TEST(Split, BetweenAnyTwoMessagesOfAPush) {
  split_after_each_message(
      [](Scenario&, Worker& worker, const TrackedRows& rows) -> const Call& { return worker.push(rows); });
}

TEST(Split, ASyncIgnoresTheFragmentsOfTheOtherPart) {
  const auto script = [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("subject");
    Worker& reader = scenario.open_worker("reader");
    scenario.wait_for_success(worker.push({scenario.create_row(0), scenario.create_row(1)}));
    scenario.wait_for_success(worker.flush());

    // The worker adopts the split before the head, which stages the fragments for one part in the whole range.
    const RuleId map_rule = scenario.network.add_rule({.destinations = {&scenario.get_member(kHead).get_host()},
                                                       .frame_filter = match_frames(FrameType::kMapUpdate)});
    for (const Arc arc : {scenario.get_range(0).arc, scenario.get_range(1).arc})
      ASSERT_TRUE(try_split_range(scenario, std::midpoint(arc.first, arc.last)));
    scenario.scheduler.run_for(100ms);
    scenario.wait_for_success(worker.pull({scenario.create_row(2)}));  // The other head refuses the old arc.
    TrackedRows rows{scenario.create_row(1), scenario.create_row(1), scenario.create_row(1)};
    std::ranges::stable_sort(rows, {}, [](const TrackedRow* row) { return row->table->id; });
    scenario.wait_for_success(worker.push(rows));  // An even step has one row per fragment.
    const RuleId commit_rule = scenario.hold_frames(worker, scenario.get_member(kHead));
    scenario.network.remove_rule(map_rule);
    scenario.wait_until("the head's new map", [&] { return scenario.cluster.is_map_distributed(); });
    scenario.network.remove_rule(commit_rule);

    scenario.wait_for_success(reader.sync());
    for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(reader, row), 1);
  };
  run_scenario({.cluster = {.server_count = 2, .range_count = 2, .replica_count = 1}, .workload = {.worker_count = 0}},
               script, 4);
}

TEST(Split, BetweenAnyTwoMessagesOfAPull) {
  split_after_each_message([](Scenario& scenario, Worker& worker, const TrackedRows& rows) -> const Call& {
    scenario.wait_for_success(worker.push(rows));
    return worker.pull(rows);
  });
}

TEST(Split, BetweenAnyTwoMessagesOfAFlush) {
  split_after_each_message([](Scenario& scenario, Worker& worker, const TrackedRows& rows) -> const Call& {
    scenario.wait_for_success(worker.push(rows));
    return worker.flush();
  });
}

TEST(Split, BetweenAnyTwoMessagesOfARecovery) {
  split_after_each_message([](Scenario& scenario, Worker& worker, const TrackedRows& rows) -> const Call& {
    scenario.wait_for_success(worker.push(rows));
    worker.crash();
    return scenario.workload.start_worker("subject").get_record().get_open_call();
  });
}

void wait_until_settled(Scenario& scenario, size_t ring_size) {
  scenario.wait_until("a settled ring", [&] {
    return scenario.cluster.get_map().ring.size() == ring_size && is_settled(scenario.cluster.get_map());
  });
}

void request_drain(Scenario& scenario, const SimulatedServer& server, ServerAction action) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    request_server_action(scenario, action, server);
    scenario.train_for(2ms);
  }
}

TEST(Resize, GrowthAndDrainSurviveACrashInTheMiddle) {
  run_scenario({.cluster = {.server_count = 4, .range_count = 4}}, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const SimulatedServer& drained = scenario.get_member(kHead);
    SimulatedServer& first_victim = scenario.get_member(kTail);
    const SimulatedServer& added = cluster.add_server();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamBegin));
    SimulatedServer& second_victim = cluster.restart_server(first_victim);
    scenario.train_for(1s);
    wait_until_settled(scenario, 5);
    EXPECT_GT(cluster.get_map().ranges.size(), 4);
    EXPECT_GE(cluster.get_map().count_held_ranges(added.info.id), 2);

    request_drain(scenario, drained, ServerAction::kDrain);
    cluster.restart_server(second_victim);
    scenario.train_for(1s);
    wait_until_settled(scenario, 4);
    EXPECT_EQ(cluster.get_map().count_held_ranges(drained.info.id), 0);
  });
}

TEST(Resize, ServersThatStopTogetherMoveNoRange) {
  run_scenario({.cluster = {.server_count = 8, .range_count = 8}}, [](Scenario& scenario) {
    const std::vector<RangeConfig> initial_ranges = scenario.cluster.get_map().ranges;
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
      request_server_action(scenario, ServerAction::kDrainForRestart, *server);
      scenario.train_for(200ms);
    }
    EXPECT_EQ(std::ranges::count(scenario.cluster.get_map().servers, ServerState::kDraining, &ServerRecord::state), 5);
    EXPECT_TRUE(scenario.cluster.get_map().ranges == initial_ranges);
  });
}

TEST(Resize, ASeriesOfStoppingServersDoesNotHoldUpTheFirstDrain) {
  run_scenario(
      {.cluster = {.server_count = 10, .range_count = 10}},
      [](Scenario& scenario) {
        const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
        for (size_t index = 0; index < 7; ++index) {
          request_drain(scenario, *servers[index], ServerAction::kDrainForRestart);
          scenario.train_for(700ms);
        }
        EXPECT_EQ(scenario.cluster.get_map().count_held_ranges(servers.front()->info.id), 0);
      },
      3);
}

TEST(Resize, RollingRestartReturnsEachShare) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    const ClusterMap& initial_map = cluster.get_map();
    for (SimulatedServer* server : cluster.list_live_servers()) {
      request_drain(scenario, *server, ServerAction::kDrainForRestart);
      scenario.wait_until("the drain", [&] { return cluster.get_map().count_held_ranges(server->info.id) == 0; });
      const ServerId successor = cluster.restart_server(*server).info.id;
      scenario.wait_until("the registration", [&] { return cluster.get_map().is_available(successor); });
      wait_until_settled(scenario, 5);
    }
    for (const RangeConfig& range : cluster.get_map().ranges) {
      EXPECT_EQ(cluster.get_map().format_names(range.members),
                initial_map.format_names(initial_map.ranges.at(to_underlying(range.id)).members));
    }
  });
}

TEST(Resize, AQuickRestartAtANewAddressDoesNotGrowTheRing) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    run_scenario(
        {.cluster = {.server_count = 4, .range_count = 4, .min_failure_timeout = 500ms, .durability = durability}},
        [](Scenario& scenario) {
          scenario.train_for(3s);
          SimulatedServer& server = scenario.get_member(kHead);
          server.crash(CrashKind::kPowerLoss);
          scenario.cluster.move_disk(server);
          scenario.train_for(4s);
          EXPECT_EQ(scenario.cluster.get_map().ring.size(), 4);
          EXPECT_EQ(scenario.cluster.get_map().ranges.size(), 4);
        });
  }
}

}  // namespace
}  // namespace chainps::simulation
