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

TEST(Gateway, NoManagerRecoversAWorkerWhoseSlowPushReachesAHeadThroughAGateway) {
  const SimulationOptions options{.cluster = {.server_count = 8, .range_count = 8}, .workload = {.worker_count = 0}};
  run_scenario(options, [](Scenario& scenario) {
    const std::vector<RangeConfig> ranges = scenario.cluster.get_map().ranges;
    const auto other_range = std::ranges::find_if(ranges, [&](const RangeConfig& range) {
      return std::ranges::none_of(range.members, [&](ServerId member) { return ranges[0].has_member(member); });
    });
    ASSERT_NE(other_range, ranges.end());
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows{scenario.create_row(), scenario.create_row(other_range - ranges.begin())};
    scenario.hold_frames(worker, scenario.get_member(kHead));
    scenario.network.reset_connections(worker.get_host(), {}, 100);
    scenario.wait_for_success(worker.push(rows));
    scenario.wait_for_success(worker.flush());

    for (const ServerId member : other_range->members)
      scenario.hold_frames(worker, scenario.cluster.get_server(member));
    const Call& push = worker.push(rows);
    EXPECT_FALSE(scenario.wait_for_frame(match_frames(Operation::kFence), 2 * kOwnerSilenceTimeout));
    scenario.network.remove_all_rules();
    scenario.wait_for_success(push);
  });
}

/// Other anonymous workers connect and close ten times a second, for 3 s.
bool opens_during_churn(Scenario& scenario, const Worker& worker) {
  for (int count = 0; count < 30 && !worker.is_open(); ++count) {
    scenario.scheduler.run_for(100ms);
    scenario.wait_for_success(scenario.open_worker("").close());
  }
  return worker.is_open();
}

TEST(Gateway, AnAnonymousWorkerConnectsThroughItWhileOthersConnectAndClose) {
  run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, [](Scenario& scenario) {
    Worker& worker = scenario.workload.start_worker("");
    scenario.hold_frames(worker, scenario.get_member(kHead));
    EXPECT_TRUE(opens_during_churn(scenario, worker));
  });
}

// Each close raises the range's owner floor before the distant worker's number has arrived.
TEST(Gateway, ADistantAnonymousWorkerConnectsWhileOthersConnectAndClose) {
  run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, [](Scenario& scenario) {
    Worker& worker = scenario.workload.start_worker("");
    scenario.network.add_rule({.sources = {&worker.get_host()}, .effect = RuleEffect::kDelay, .delay = 120ms});
    EXPECT_TRUE(opens_during_churn(scenario, worker));
  });
}

TEST(Gateway, PullsWithShortTimeoutsFindAGateway) {
  run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("reader");
    const TrackedRow* row = scenario.create_row();
    scenario.hold_frames(worker, scenario.get_member(kHead));
    Session& session = worker.get_session();
    session.add_table(*row->table);
    std::vector<float> output(row->table->spec.dim);
    const PullPart part{row->table, {&row->id, 1}, output};
    bool has_succeeded = false;
    for (int attempt = 0; attempt < 25 && !has_succeeded; ++attempt) {
      const CallId pull = session.pull(plan_pull(*session.get_range_index(), {&part, 1}),
                                       [&](const Status& status) { has_succeeded = status.is_ok(); });
      scenario.scheduler.run_for(40ms);
      session.finish_call(pull, {StatusCode::kTimeout});
    }
    EXPECT_TRUE(has_succeeded);
  });
}

const SimulationOptions kGroupedOptions{
    .cluster = {.max_thread_count = 4}, .workload = {.group_ranges = true}, .checks_latency = true};

TEST(Gateway, GroupsSurviveTheFailureOfAnyMemberWhileRequestsAreRelayed) {
  for (const ChainPosition position : {kHead, kMiddle, kTail}) {
    for (const CrashKind kind : {CrashKind::kProcessExit, CrashKind::kPowerLoss}) {
      const auto script = [&](Scenario& scenario) {
        Worker& worker = scenario.open_worker("writer");
        TrackedRows rows;
        for (size_t index = 0; index < 5; ++index) rows.push_back(scenario.create_row(index));
        scenario.wait_for_success(worker.push(rows));
        scenario.train_for(50ms);
        const Call& push = worker.push(rows);
        scenario.wait_for_delivery([](const Buffer& frame) {
          return match_frames(Operation::kStage)(frame) && get_header<RequestHeader>(frame).get_gateway();
        });
        scenario.get_member(position).crash(kind);
        scenario.wait_for_success(push);
        for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(worker, row), 2);
        EXPECT_TRUE(take_probe_counts().contains("relayed_request"));
      };
      run_scenario(kGroupedOptions, script, 5);
    }
  }
}

}  // namespace
}  // namespace chainps::simulation
