// Workers offer many times what the servers' spare memory holds. checkers/memory_bound.cc checks the bound throughout.
#include <numeric>

#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

constexpr uint32_t kOverloadDim = 256;  // A row takes 1 KiB.
constexpr size_t kRowsPerPush = 20;

SimulationOptions make_overload_options(uint32_t server_count = 5) {
  SimulationOptions options{.cluster = {.server_count = server_count, .range_count = server_count},
                            .workload = {.worker_count = 0}};
  options.cluster.limits.max_spare_bytes = 512 * kKiB;
  return options;
}

class Trainers {
 public:
  Trainers(Scenario& scenario, size_t worker_count, size_t table_row_count = kRowsPerPush)
      : scenario_(scenario), ids_(kRowsPerPush) {
    for (size_t index = 0; index < worker_count; ++index)
      workers_.push_back(&scenario.open_worker(fmt::format("trainer-{}", index)));
    scenario.wait_for_success(
        scenario.workload.create_table(*workers_.front(), {"wide", kOverloadDim, Optimizer::make_sgd(0.1F)}));
    for (uint64_t first_id = 0; first_id < table_row_count; first_id += kRowsPerPush) {
      std::iota(ids_.begin(), ids_.end(), first_id);
      scenario.wait_for_success(start_push(*workers_.front()));
    }
    scenario.wait_for_success(workers_.front()->flush());
  }

  void start_pushes(size_t count_per_worker) {
    for (size_t count = 0; count < count_per_worker; ++count) {
      for (Worker* worker : workers_) pushes_.push_back(&start_push(*worker));
    }
  }

  void wait_for_pushes() {
    for (const Call* push : std::exchange(pushes_, {})) scenario_.wait_for_success(*push);
  }

  /// Returns the repeated transmissions per fragment.
  [[nodiscard]] double compute_retry_ratio() const {
    double retry_count = 0;
    double fragment_count = 0;
    for (Worker* worker : workers_) {
      retry_count += static_cast<double>(worker->get_session().get_counters().retry_count);
      fragment_count += static_cast<double>(worker->get_session().get_counters().update_message_count);
    }
    return retry_count / fragment_count;
  }

 private:
  /// Pushes with odd steps have one small fragment per range, and the others count as large.
  const Call& start_push(Worker& worker) {
    return worker.push({scenario_.create_row()},
                       {.table = scenario_.workload.get_scratch_table(), .ids = ids_, .value = 1});
  }

  Scenario& scenario_;
  std::vector<Worker*> workers_;
  std::vector<uint64_t> ids_;
  std::vector<const Call*> pushes_;
};

TEST(Overload, PipelinedPushesStayWithinTheAccountAndAreRarelyRepeated) {
  const auto script = [](Scenario& scenario) {
    Trainers trainers(scenario, 24);
    trainers.start_pushes(kMaxPendingPushes);
    trainers.wait_for_pushes();
    EXPECT_TRUE(take_probe_counts().contains("waiting_fragment_discarded"));
    EXPECT_LT(trainers.compute_retry_ratio(), 1);
  };
  run_scenario(make_overload_options(), script, 3);
}

TEST(Overload, PushesThatWaitForAStalledRangeStayWithinTheAccount) {
  const auto script = [](Scenario& scenario) {
    Trainers trainers(scenario, 24);
    scenario.network.add_rule(
        {.destinations = {&scenario.get_member(kHead).get_host()}, .frame_filter = match_frames(Operation::kStage)});
    trainers.start_pushes(kMaxPendingPushes);
    scenario.scheduler.run_for(80ms);
    scenario.network.remove_all_rules();
    trainers.wait_for_pushes();
  };
  run_scenario(make_overload_options(), script, 3);
}

TEST(Overload, TheLogsOfARepairStayWithinTheAccount) {
  for (const CrashKind kind : {CrashKind::kProcessExit, CrashKind::kPowerLoss}) {
    const auto script = [&](Scenario& scenario) {
      Trainers trainers(scenario, 4, 6000);
      scenario.get_member(kMiddle).crash(kind);
      for (int count = 0; count < 12; ++count) {
        trainers.start_pushes(kMaxPendingPushes);
        trainers.wait_for_pushes();
      }
      scenario.wait_for_repair();
    };
    run_scenario(make_overload_options(4), script, 1);
  }
}

TEST(Overload, PushesSurviveTwoCrashes) {
  const auto script = [](Scenario& scenario) {
    Trainers trainers(scenario, 12);
    trainers.start_pushes(kMaxPendingPushes);
    scenario.scheduler.run_for(10ms);
    scenario.get_member(kHead).crash();
    scenario.scheduler.run_for(10ms);
    scenario.get_member(kMiddle).crash(CrashKind::kPowerLoss);
    trainers.wait_for_pushes();
  };
  run_scenario(make_overload_options(), script, 3);
}

/// Returns a worker whose large push is staged on range 0, and which reaches no member of another range.
Worker& start_cut_off_push(Scenario& scenario) {
  Worker& worker = scenario.open_worker("cut-off");
  const auto& ranges = scenario.cluster.get_map().ranges;
  const auto other_range = std::ranges::find_if(
      ranges, [&](const RangeConfig& range) { return !range.has_member(scenario.get_range().members.front()); });
  const TrackedRows rows{scenario.create_row(), scenario.create_row(),
                         scenario.create_row(other_range - ranges.begin())};
  scenario.wait_for_success(worker.push(rows));
  scenario.wait_for_success(worker.flush());
  for (const ServerId member : other_range->members) scenario.hold_frames(worker, scenario.cluster.get_server(member));
  worker.push(rows);
  scenario.scheduler.run_for(50ms);
  return worker;
}

/// Pushes with even steps are large, so half of these wait for the turn on range 0.
void start_large_pushes(Scenario& scenario, Worker& worker) {
  for (int count = 0; count < 6; ++count) worker.push({scenario.create_row(), scenario.create_row()});
}

TEST(Overload, AWorkerThatIsCutOffFromOneRangeHoldsUpNoOther) {
  SimulationOptions options{.workload = {.worker_count = 0}};
  options.cluster.limits.max_staging_budget_bytes = 1;
  const auto script = [](Scenario& scenario) {
    Worker& reader = scenario.open_worker("reader");
    const Worker& worker = start_cut_off_push(scenario);
    reader.sync();
    start_large_pushes(scenario, reader);
    EXPECT_TRUE(scenario.scheduler.run_until([&] { return reader.get_pending_call_count() == 0; }, 6s));
    scenario.network.remove_all_rules();
    scenario.wait_for_success(*worker.get_record().calls.back());
  };
  run_scenario(options, script, 3);
}

TEST(Overload, ADeadWorkerBlocksNoLargePushWithoutManagers) {
  SimulationOptions options{.workload = {.worker_count = 0}};
  options.cluster.limits.max_staging_budget_bytes = 1;
  const auto script = [](Scenario& scenario) {
    Worker& survivor = scenario.open_worker("survivor");
    Worker& worker = start_cut_off_push(scenario);
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.get_manager(index).crash();
    worker.crash(CrashKind::kPowerLoss);
    start_large_pushes(scenario, survivor);
    EXPECT_TRUE(scenario.scheduler.run_until([&] { return survivor.get_pending_call_count() == 0; }, 6s));
  };
  run_scenario(options, script, 3);
}

}  // namespace
}  // namespace chainps::simulation
