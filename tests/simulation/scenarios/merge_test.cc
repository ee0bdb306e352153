#include <gtest/gtest-spi.h>

#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "membership/decision/ring_decision.h"
#include "scenarios/scenario.h"
#include "wire/codec.h"

namespace chainps::simulation {
namespace {

constexpr RingPosition kThird = UINT64_MAX / 3;

size_t count_ranges(Scenario& scenario) { return scenario.cluster.get_map().ranges.size(); }

/// Splits the only range into three, and lets every server and worker learn of that.
void split_into_thirds(Scenario& scenario) {
  ASSERT_TRUE(try_split_range(scenario, kThird) && try_split_range(scenario, 2 * kThird));
  scenario.train_for(300ms);
}

void wait_for_merge(Scenario& scenario) {
  scenario.wait_until("the merge", [&] { return count_ranges(scenario) == 1; });
}

bool is_client_traffic(const Buffer& frame) {
  if (get_frame_type(frame) == FrameType::kReply) return true;
  return get_frame_type(frame) == FrameType::kRequest && !get_header<RequestHeader>(frame).is_log_entry();
}

/// For each message of a call that pushes or commits one update to each of three parts, merges them after it.
void merge_after_each_message(const std::function<const Call&(Scenario&, Worker&, const TrackedRows&)>& start_call) {
  bool is_call_pending = true;
  int message_count = 0;
  const auto script = [&](Scenario& scenario) {
    split_into_thirds(scenario);
    const TrackedRows rows{scenario.create_row(0), scenario.create_row(1), scenario.create_row(2)};
    Worker& worker = scenario.open_worker("subject");
    const Call& call = start_call(scenario, worker, rows);
    for (int count = 0; count < message_count && !call.status; ++count) scenario.wait_for_delivery(is_client_traffic);
    is_call_pending = is_call_pending || !call.status;

    const RuleId rule = scenario.hold_frames(is_client_traffic);
    ASSERT_TRUE(try_plan_merges(scenario));
    scenario.scheduler.run_until([&] { return count_ranges(scenario) == 1; }, 400ms);
    scenario.network.remove_rule(rule);
    scenario.wait_for_success(call);
    wait_for_merge(scenario);

    Worker& reader = scenario.open_worker("reader");
    scenario.wait_for_success(reader.sync());
    for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(reader, row), 1);
  };
  for (; std::exchange(is_call_pending, false); ++message_count) {
    run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, script, 4);
  }
  EXPECT_GT(message_count, 3);
}

TEST(Merge, BetweenAnyTwoMessagesOfAPush) {
  merge_after_each_message(
      [](Scenario&, Worker& worker, const TrackedRows& rows) -> const Call& { return worker.push(rows); });
}

TEST(Merge, BetweenAnyTwoMessagesOfAFusedStep) {
  merge_after_each_message(
      [](Scenario&, Worker& worker, const TrackedRows& rows) -> const Call& { return worker.push_pull(rows, rows); });
}

TEST(Merge, BetweenAnyTwoMessagesOfAFlush) {
  merge_after_each_message([](Scenario& scenario, Worker& worker, const TrackedRows& rows) -> const Call& {
    scenario.wait_for_success(worker.push(rows));
    return worker.flush();
  });
}

TEST(Merge, BetweenAnyTwoMessagesOfARecovery) {
  merge_after_each_message([](Scenario& scenario, Worker& worker, const TrackedRows& rows) -> const Call& {
    scenario.wait_for_success(worker.push(rows));
    worker.crash();
    return scenario.workload.start_worker("subject").get_record().get_open_call();
  });
}

TEST(Merge, DelaysNoCallForLong) {
  run_scenario({.cluster = {.range_count = 1}, .checks_latency = true}, [](Scenario& scenario) {
    for (int cycle = 0; cycle < 3; ++cycle) {
      split_into_thirds(scenario);
      ASSERT_TRUE(try_plan_merges(scenario));
      scenario.train_for(500ms);
      ASSERT_EQ(count_ranges(scenario), 1);
      ASSERT_EQ(scenario.get_range().id, RangeId{0});
    }
  });
}

TEST(Merge, ACrashEndsTheSealAndTheMergeFollowsTheRepair) {
  for (const ChainPosition position : {kHead, kMiddle, kTail}) {
    run_scenario(
        {.cluster = {.server_count = 3, .spare_count = 1, .range_count = 1}, .checks_latency = true},
        [&](Scenario& scenario) {
          split_into_thirds(scenario);
          ASSERT_TRUE(try_plan_merges(scenario));
          scenario.wait_until("the seal", [&] { return scenario.get_range().is_sealed; });
          scenario.get_member(position).crash();
          scenario.train_for(1s);
          wait_for_merge(scenario);
        },
        4);
  }
}

// Expected failure: a member that has reported its seal cannot tell whether the next map merges its range.
TEST(Merge, TrainingContinuesWhileTheStoreIsUnavailable) {
  run_scenario(
      {.cluster = {.range_count = 1}, .workload = {.worker_count = 0}},
      [](Scenario& scenario) {
        split_into_thirds(scenario);
        Worker& worker = scenario.open_worker("subject");
        ASSERT_TRUE(try_plan_merges(scenario));
        scenario.wait_until("the seal", [&] { return scenario.get_range().is_sealed; });
        scenario.cluster.get_store().is_available = false;
        scenario.scheduler.run_for(500ms);
        const Call& call = worker.push({scenario.create_row()});
        scenario.scheduler.run_for(5s);
        EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(call.status.has_value()), "has_value");
        const StatusResponse status = scenario.cluster.get_manager(0).node.get_status();
        EXPECT_NE(status.stalled_ranges.at(0).reason.find("paused for a merge"), std::string::npos);
        scenario.cluster.get_store().is_available = true;
        scenario.wait_for_success(call);
        wait_for_merge(scenario);
      },
      1);
}

/// Ends once the store has the merge, of which the servers know nothing. Returns the rule that keeps it from them.
RuleId hide_merge(Scenario& scenario) {
  split_into_thirds(scenario);
  EXPECT_TRUE(try_plan_merges(scenario));
  const RuleId rule = scenario.hold_frames([](const Buffer& frame) {
    const auto update = decode_message<MapUpdate>(frame);
    return update && std::ranges::any_of(update->map.ranges,
                                         [](const RangeConfig& range) { return !range.merged_parts.empty(); });
  });
  wait_for_merge(scenario);
  return rule;
}

TEST(Merge, AFormerMemberMergesLateAndIsTheBaseOfARebuild) {
  run_scenario({.cluster = {.range_count = 1}}, [](Scenario& scenario) {
    const RuleId map_rule = hide_merge(scenario);
    SimulatedServer& former_member = scenario.get_member(kTail);
    const RuleId isolation = scenario.isolate_process(former_member);
    const RuleId copy_rule = scenario.hold_frames(match_frames(FrameType::kStreamEnd));
    scenario.network.remove_rule(map_rule);
    scenario.wait_for_eviction(former_member);
    scenario.train_for(100ms);
    scenario.crash_members();
    scenario.scheduler.run_for(2s);
    scenario.network.remove_rule(isolation);
    scenario.network.remove_rule(copy_rule);
    scenario.wait_for_repair();
    EXPECT_TRUE(take_probe_counts().contains("rebuild"));
  });
}

void stop_servers_before_they_merge(Scenario& scenario) {
  const RuleId rule = hide_merge(scenario);
  const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
  for (SimulatedServer* server : servers) begin_server_stop(scenario, *server, [] {}, /*power_loss_percent=*/0);
  scenario.wait_until("the exits", [&] { return std::ranges::none_of(servers, &SimulatedServer::is_alive); });
  scenario.network.remove_rule(rule);
  restore_power(scenario.cluster);
  scenario.wait_until("a rebuild", [&] { return scenario.get_range().awaits_checkpoint(); });
  scenario.wait_for_repair();
}

TEST(Merge, ARebuildMergesTheFilesOfAnOrderlyStop) {
  run_scenario({.cluster = {.range_count = 1}}, [](Scenario& scenario) {
    stop_servers_before_they_merge(scenario);
    EXPECT_TRUE(take_probe_counts().contains("merged_parts_loaded"));
  });
}

TEST(Merge, TheCheckCatchesARebuildThatIgnoresTheParts) {
  set_seeded_bug("merged_parts_are_not_read");
  Scenario scenario({.cluster = {.range_count = 1}}, 1, /*is_traced=*/false);
  scenario.start();
  EXPECT_THROW(stop_servers_before_they_merge(scenario), Violation);
  set_seeded_bug("");
}

TEST(Merge, SurvivesAPowerLossAtAnyTime) {
  bool has_loaded_parts = false;
  for (const Duration delay : {0ms, 2ms, 10ms, 30ms, 100ms}) {
    run_scenario(
        {.cluster = {.range_count = 1, .durability = Durability::kDisk}},
        [&](Scenario& scenario) {
          split_into_thirds(scenario);
          ASSERT_TRUE(try_plan_merges(scenario));
          wait_for_merge(scenario);
          scenario.train_for(delay);
          cut_power(scenario.cluster, scenario.scheduler.get_random());
          restore_power(scenario.cluster);
          scenario.wait_for_repair();
          scenario.wait_until("the end of the merge", [&] { return scenario.get_range().merged_parts.empty(); });
          has_loaded_parts |= take_probe_counts().contains("merged_parts_loaded");
        },
        4);
  }
  EXPECT_TRUE(has_loaded_parts);
}

TEST(Merge, GrowingAndShrinkingRestoresTheRanges) {
  run_scenario({.cluster = {.server_count = 4, .range_count = 4}}, [](Scenario& scenario) {
    const auto wait_for_ring = [&](size_t size) {
      scenario.wait_until("a settled ring", [&] {
        return scenario.cluster.get_map().ring.size() == size && is_settled(scenario.cluster.get_map());
      });
    };
    const SimulatedServer& added = scenario.cluster.add_server();
    wait_for_ring(5);
    ASSERT_GT(count_ranges(scenario), 4);
    while (scenario.cluster.get_map().ring.size() > 4) {
      request_server_action(scenario, ServerAction::kDrain, added);
      scenario.train_for(10ms);
    }
    wait_for_ring(4);
    EXPECT_EQ(count_ranges(scenario), 4);
  });
}

}  // namespace
}  // namespace chainps::simulation
