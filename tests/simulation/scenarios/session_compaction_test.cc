#include "scenarios/scenario.h"
#include "session/worker_recoverer.h"

namespace chainps::simulation {
namespace {

constexpr SimulationOptions kCompactionOptions{
    .cluster = {.range_count = 4, .limits = {.disconnected_session_count = 0, .session_expiry_delay = 1s}},
    .workload = {.worker_count = 0}};

size_t count_ranges_with_record(Scenario& scenario, const std::string& name) {
  return std::ranges::count_if(scenario.cluster.get_map().ranges, [&](const RangeConfig& range) {
    const RangeLog* log = scenario.cluster.get_server(range.members.back()).find_role(range)->get_log();
    return std::ranges::count(log->get_state().sessions.list_records(), hash_worker_name(name), &SessionRecord::worker);
  });
}

TrackedRows create_row_per_range(Scenario& scenario) {
  return {scenario.create_row(0), scenario.create_row(1), scenario.create_row(2), scenario.create_row(3)};
}

TEST(SessionCompaction, AClosedWorkerLeavesOneRecordAndResumesFromIt) {
  run_scenario(kCompactionOptions, [](Scenario& scenario) {
    for (size_t range_index = 0; range_index < 4; ++range_index) {
      Worker& worker = scenario.open_worker("writer");
      EXPECT_EQ(worker.get_record().get_open_call().step, range_index);
      worker.push({scenario.create_row(range_index)});
      scenario.wait_for_success(worker.close());
      EXPECT_EQ(count_ranges_with_record(scenario, "writer"), 1);
    }
  });
}

TEST(SessionCompaction, ASuccessorThatOpensDuringTheCompactionLosesNoStep) {
  run_scenario(
      kCompactionOptions,
      [](Scenario& scenario) {
        scenario.network.add_rule({.effect = RuleEffect::kLose, .delay = 20ms});
        for (int count = 0; count < 20; ++count) {
          Worker& worker = scenario.open_worker("writer");
          EXPECT_EQ(worker.get_record().get_open_call().step, count);
          scenario.wait_for_success(worker.push({scenario.create_row(count % 4)}));
          worker.close();
        }
      },
      50);
}

TEST(SessionCompaction, AnExpiredWorkerThatIsAliveContinues) {
  run_scenario(kCompactionOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = create_row_per_range(scenario);
    const Call& interrupted_push = worker.push(rows);
    scenario.scheduler.run_for(scenario.scheduler.get_random().draw_duration(10us, 3ms));
    worker.pause();
    scenario.network.reset_connections(worker.get_host(), {}, 100);
    scenario.wait_until("the compaction", [&] { return count_ranges_with_record(scenario, "writer") == 1; });
    worker.resume();
    scenario.wait_for_success(interrupted_push);
    scenario.wait_for_success(worker.push(rows));
    for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(worker, row), 2);
  });
}

TEST(SessionCompaction, AForgottenWorkerThatIsAliveRepeatsNoPush) {
  run_scenario(kCompactionOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = create_row_per_range(scenario);
    scenario.network.add_rule({.destinations = {&worker.get_host()}});
    const Call& unanswered_push = worker.push(rows);
    scenario.scheduler.run_for(20ms);

    Worker& tool = scenario.open_worker("tool");
    WorkerRecoverer recoverer(tool.get_loop(), [](const Status& status) { ADD_FAILURE() << status.message; });
    recoverer.update_map(scenario.cluster.get_map());
    recoverer.recover_worker(hash_worker_name("writer"), RecoveryGoal::kForgetWorker);
    scenario.wait_until("the deletion", [&] { return recoverer.is_idle(); });
    EXPECT_EQ(count_ranges_with_record(scenario, "writer"), 0);

    scenario.network.reset_connections(worker.get_host(), {}, 100);
    scenario.network.remove_all_rules();
    scenario.workload.get_history().had_forgotten_worker = true;
    EXPECT_EQ(scenario.wait_for_call(unanswered_push).code, StatusCode::kSuperseded);
    for (TrackedRow* row : rows) EXPECT_EQ(scenario.count_applied_pushes(tool, row), 1);
  });
}

}  // namespace
}  // namespace chainps::simulation
