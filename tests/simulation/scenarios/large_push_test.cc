#include "base/test_hooks.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

namespace chainps::simulation {
namespace {

/// Returns a worker whose next push has one row per fragment, as each push with an even step has.
Worker& open_large_worker(Scenario& scenario, const std::string& name) {
  Worker& worker = scenario.open_worker(name);
  scenario.wait_for_success(worker.push({scenario.create_row(0), scenario.create_row(1)}));
  scenario.wait_for_success(worker.flush());
  return worker;
}

TrackedRows create_rows_in_each_range(Scenario& scenario, size_t row_count) {
  TrackedRows rows;
  for (size_t index = 0; index < row_count * scenario.cluster.get_map().ranges.size(); ++index)
    rows.push_back(scenario.create_row(index / row_count));
  std::ranges::stable_sort(rows, {}, [](const TrackedRow* row) { return row->table->id; });
  return rows;
}

/// Returns the most pushes that any replica has staged beyond their first fragment, which is small and never waits.
size_t count_staged_pushes(Scenario& scenario) {
  size_t count = 0;
  for (const RangeConfig& range : scenario.cluster.get_map().ranges) {
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      const Role* role = server->find_role(range);
      if (role == nullptr || role->get_log() == nullptr) continue;
      const SessionTable& sessions = role->get_log()->get_state().sessions;
      const auto has_extra_fragments = [&](const SessionRecord& record) {
        return sessions.count_extra_fragments(record.worker, UINT64_MAX) > 0;
      };
      count = std::max<size_t>(count, std::ranges::count_if(sessions.list_staging_records(), has_extra_fragments));
    }
  }
  return count;
}

/// Eight workers push at once, each with more fragments than its window, and far beyond the budget.
void check_flow_control(const std::function<void(Scenario&)>& inject_fault) {
  SimulationOptions options{.workload = {.worker_count = 0}};
  options.cluster.limits.max_staging_budget_bytes = 1;
  const auto script = [&](Scenario& scenario) {
    std::vector<Worker*> workers(8);
    for (size_t index = 0; index < workers.size(); ++index)
      workers[index] = &open_large_worker(scenario, fmt::format("trainer-{}", index));
    for (Worker* worker : workers) worker->push(create_rows_in_each_range(scenario, 70));
    scenario.scheduler.run_for(5ms);
    inject_fault(scenario);
    size_t max_push_count = 0;
    const auto are_pushes_complete = [&] {
      max_push_count = std::max(max_push_count, count_staged_pushes(scenario));
      return std::ranges::none_of(
          workers, [](Worker* worker) { return worker->is_alive() && worker->get_pending_call_count() > 0; });
    };
    ASSERT_TRUE(scenario.scheduler.run_until(are_pushes_complete, 20s));
    EXPECT_EQ(max_push_count, 1);
  };
  run_scenario(options, script, 3);
}

TEST(LargePush, BeyondTheBudgetOneIsStagedAtATimeAndAllComplete) {
  check_flow_control([](Scenario&) {});
}

TEST(LargePush, FlowControlSurvivesTheCrashOfAHead) {
  check_flow_control([](Scenario& scenario) { scenario.get_member(kHead).crash(); });
}

TEST(LargePush, FlowControlSurvivesTheCrashOfAWorker) {
  check_flow_control([](Scenario& scenario) { scenario.workload.list_live_workers().front()->crash(); });
}

TEST(LargePush, NoneWaitsForALaterOneOfItsWorker) {
  SimulationOptions options{.workload = {.worker_count = 0, .group_ranges = true}};
  options.cluster.limits.max_staging_budget_bytes = 1;
  const auto script = [](Scenario& scenario) {
    Worker& worker = open_large_worker(scenario, "trainer");
    // Only the first push has several ranges, so only it goes through a gateway, whose links are delayed.
    Hosts servers;
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) servers.push_back(&server->get_host());
    scenario.network.add_rule(
        {.sources = servers, .destinations = servers, .effect = RuleEffect::kDelay, .delay = 5ms});
    worker.push(create_rows_in_each_range(scenario, 3));
    scenario.scheduler.run_for(200us);
    for (size_t range_index = 0; range_index < 4; ++range_index) {
      TrackedRows rows(3);
      std::ranges::generate(rows, [&] { return scenario.create_row(range_index); });
      std::ranges::stable_sort(rows, {}, [](const TrackedRow* row) { return row->table->id; });
      worker.push(rows);
      scenario.scheduler.run_for(200us);
    }
    EXPECT_TRUE(scenario.scheduler.run_until([&] { return worker.get_pending_call_count() == 0; }, 2s));
    const auto probe_counts = take_probe_counts();
    EXPECT_TRUE(probe_counts.contains("push_overtakes_its_successor"));
    EXPECT_FALSE(probe_counts.contains("push_blocks_older_push"));
  };
  run_scenario(options, script, 3);
}

TEST(LargePush, TheHeadAppliesItsCommitWithoutARepeatedRequest) {
  run_scenario({.workload = {.worker_count = 0}}, [](Scenario& scenario) {
    Worker& worker = open_large_worker(scenario, "trainer");
    const TrackedRows rows = create_rows_in_each_range(scenario, 40);
    scenario.wait_for_success(worker.push(rows));
    const uint64_t retry_count = worker.get_session().get_counters().retry_count;
    scenario.wait_for_success(worker.pull(rows));
    EXPECT_EQ(worker.get_session().get_counters().retry_count, retry_count);
  });
}

}  // namespace
}  // namespace chainps::simulation
