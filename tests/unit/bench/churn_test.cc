#include <gtest/gtest.h>

#include "bench/churn_check.h"
#include "bench/expiry_checker.h"

namespace chainps::bench {
namespace {

const PlanSettings kOneWorker{.seed = 1, .worker_count = 1, .total_step_count = 100, .step_interval_s = 1};

TEST(ExpiryChecker, CountsRowsThatExpireEarlyOrReturn) {
  const TablePlan plan({.name = "item", .row_count = 1, .dim = 1, .ttl_s = 5, .new_ids_per_step = 1}, kOneWorker);
  ExpiryChecker checker(plan, 0);
  const auto read_row = [&](Duration age, float value) {
    uint64_t id = 0;
    checker.select_probes({&id, 1}, TimePoint{age});
    EXPECT_EQ(id, plan.get_new_id(0, 7, 0));
    const ExpiryViolations violations = checker.check_probes({&value, 1}, TimePoint{age});
    return std::pair(violations.early_count, violations.returned_count);
  };
  using Counts = std::pair<uint64_t, uint64_t>;
  checker.record_push(7, TimePoint{});
  EXPECT_EQ(read_row(1s, 1), Counts(0, 0));
  EXPECT_EQ(read_row(4999ms, 0), Counts(1, 0));
  EXPECT_EQ(read_row(6s, 1), Counts(0, 1));
  EXPECT_EQ(read_row(7s, 0), Counts(0, 0));
}

TEST(ChurnCheck, OnlyARowThatWasNeverIdleMustHaveAllItsUpdates) {
  const TablePlan plan({.name = "item", .row_count = 1, .dim = 1, .rows_per_step = 1, .prefill = false, .ttl_s = 5},
                       kOneWorker);
  const auto count_lost_rows = [&](const std::vector<uint32_t>& due_times_ms, double expiry_end_s) {
    History history{.expiry_end_s = expiry_end_s};
    WorkerHistory& worker = history.workers.emplace_back();
    for (const uint32_t due_ms : due_times_ms) worker.pushes.push_back({due_ms, 1});
    worker.counters.acknowledged_step = worker.counters.completed_step_count = due_times_ms.size();
    UpdateChecker checker(plan, std::array{WorkerStep{0, due_times_ms.size()}});
    const float empty_row = 0;
    checker.observe_row(0, &empty_row);
    checker.reconcile_expiry(find_retained_rows(plan, history));
    return checker.count_violations().lost_count;
  };
  EXPECT_EQ(count_lost_rows({0, 2000, 4000, 6000}, 7), 1);
  EXPECT_EQ(count_lost_rows({0, 1000, 7000, 8000}, 9), 0);
  EXPECT_EQ(count_lost_rows({0, 2000, 4000, 6000}, 12), 0);
}

}  // namespace
}  // namespace chainps::bench
