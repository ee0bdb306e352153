// Runs the checkers against the servers' own rows and optimizers, without a cluster.

#include <gtest/gtest.h>

#include "bench/read_checker.h"
#include "bench/update_checker.h"
#include "rows/heap_memory.h"
#include "rows/row_table.h"

namespace chainps::bench {
namespace {

constexpr uint32_t kWorkerCount = 5;
constexpr uint64_t kStepCount = 20;

class Model {
 public:
  Model(const TableWorkload& table, uint64_t step_count)
      : plan(table, {.seed = 1,
                     .worker_count = kWorkerCount,
                     .total_step_count = kWorkerCount * step_count,
                     .step_interval_s = 0.2}),
        step_count_(step_count),
        rows_({.name = table.name, .dim = table.dim, .optimizer = make_counting_optimizer(table.optimizer)}, memory_) {
    for (uint32_t row = 0; table.prefill && row < table.row_count; ++row)
      apply_update(TablePlan::get_prefill_update(row));
  }

  [[nodiscard]] std::vector<RowUpdate> list_updates(WorkerStep push) const {
    std::vector<RowUpdate> updates;
    plan.generate_updates(push.worker, push.step, updates);
    return updates;
  }

  void apply_update(const RowUpdate& update) {
    const uint64_t id = plan.get_id(update.row);
    gradient_.assign(plan.get_table().dim, 0);
    gradient_[update.column] = plan.get_gradient(update);
    rows_.apply_gradients({&id, 1}, gradient_.data(), 1);
  }

  void apply_push(WorkerStep push) {
    for (const RowUpdate& update : list_updates(push)) apply_update(update);
  }

  void apply_steps(WorkerStep omitted = {}) {
    for (uint64_t step = 1; step <= step_count_; ++step) {
      for (uint32_t worker = 0; worker < kWorkerCount; ++worker) {
        if (worker != omitted.worker || step != omitted.step) apply_push({worker, step});
      }
    }
  }

  [[nodiscard]] std::vector<float> pull_rows(WorkerStep push) const {
    std::vector<uint64_t> ids;
    for (const RowUpdate& update : list_updates(push)) ids.push_back(plan.get_id(update.row));
    std::vector<float> values(ids.size() * plan.get_table().dim);
    rows_.read_rows(ids, values.data());
    return values;
  }

  /// Expects all steps of all workers.
  [[nodiscard]] std::unique_ptr<UpdateChecker> observe_rows() const {
    std::vector<WorkerStep> last_steps(kWorkerCount);
    for (uint32_t worker = 0; worker < kWorkerCount; ++worker) last_steps[worker] = {worker, step_count_};
    auto checker = std::make_unique<UpdateChecker>(plan, last_steps);
    std::vector<float> words(plan.get_table().dim + get_state_dim(rows_.get_spec()));
    for (uint32_t row = 0; row < plan.get_table().row_count; ++row) {
      const uint64_t id = plan.get_id(row);
      (rows_.*(plan.counts_in_state() ? &RowTable::read_states : &RowTable::read_rows))({&id, 1}, words.data());
      checker->observe_row(row, words.data());
    }
    return checker;
  }

  const TablePlan plan;

 private:
  uint64_t step_count_;
  HeapMemory memory_;
  RowTable rows_;
  std::vector<float> gradient_;
};

void expect_violations(const UpdateChecker& checker, bool is_lost, bool is_duplicated) {
  EXPECT_EQ(checker.count_violations().lost_count > 0, is_lost);
  EXPECT_EQ(checker.count_violations().duplicated_count > 0, is_duplicated);
}

class Checker : public testing::TestWithParam<std::tuple<OptimizerKind, uint32_t>> {
 protected:
  TableWorkload table_{.name = "item",
                       .optimizer = std::get<0>(GetParam()),
                       .row_count = 500,
                       .dim = std::get<1>(GetParam()),
                       .rows_per_step = 40,
                       .zipf_exponent = 1.05,
                       .key_layout = KeyLayout::kHashed,
                       .hot_set_drift_s = 2};
};

TEST_P(Checker, AcceptsEachPushOnceAndDetectsARepetition) {
  Model model(table_, kStepCount);
  model.apply_steps();
  expect_violations(*model.observe_rows(), false, false);
  model.apply_push({2, 7});
  expect_violations(*model.observe_rows(), false, true);
}

TEST_P(Checker, ALostAndARepeatedPushOfTheSameRowsDoNotCancel) {
  table_.rows_per_step = table_.row_count = 64;
  Model model(table_, kStepCount);
  model.apply_steps({2, 7});
  expect_violations(*model.observe_rows(), true, false);
  model.apply_push({2, 8});
  expect_violations(*model.observe_rows(), true, true);
}

TEST_P(Checker, AttributesMismatchesToAPartialPush) {
  Model model(table_, kStepCount);
  model.apply_steps();
  const std::vector<RowUpdate> updates = model.list_updates({3, kStepCount + 1});
  for (size_t index = 0; index < updates.size() / 2; ++index) model.apply_update(updates[index]);
  const auto checker = model.observe_rows();
  EXPECT_FALSE(checker->reconcile_partial_push({1, kStepCount}, true));
  EXPECT_TRUE(checker->reconcile_partial_push({3, kStepCount + 1}, false));
  expect_violations(*checker, false, false);
}

TEST_P(Checker, DetectsAStaleReadThatHasTheUpdatesOfOtherWorkers) {
  Model model(table_, kStepCount);
  ReadChecker checker(model.plan);
  checker.check_pull(model.list_updates({0, 1}), model.pull_rows({0, 1}));
  for (uint32_t worker = 1; worker < std::min(kWorkerCount, table_.dim); ++worker) {
    for (uint64_t step = 1; step <= kStepCount; ++step) model.apply_push({worker, step});
  }
  const ReadViolations violations = checker.check_pull(model.list_updates({0, 2}), model.pull_rows({0, 2}));
  EXPECT_GT(violations.stale_count, 0);
  EXPECT_EQ(violations.backward_count, 0);
}

TEST_P(Checker, DetectsABackwardRead) {
  Model model(table_, kStepCount);
  ReadChecker checker(model.plan);
  const std::vector<float> old_values = model.pull_rows({0, 3});
  model.apply_push({0, 1});
  checker.check_pull(model.list_updates({0, 2}), model.pull_rows({0, 2}));
  EXPECT_GT(checker.check_pull(model.list_updates({0, 3}), old_values).backward_count, 0);
}

const auto kOptimizers = testing::Values(OptimizerKind::kSgd, OptimizerKind::kAdagrad, OptimizerKind::kRowWiseAdagrad,
                                         OptimizerKind::kAdam, OptimizerKind::kFtrl);

INSTANTIATE_TEST_SUITE_P(OptimizersAndWidths, Checker, testing::Combine(kOptimizers, testing::Values(1, 7, 64, 1024)));

class HotRow : public testing::TestWithParam<OptimizerKind> {};

// As many updates as 2,000 workers send to the hottest row in 30 minutes, which is more than 2^24.
TEST_P(HotRow, StaysExactAndRaisesNoFalseAlarm) {
  constexpr uint64_t kLongStepCount = 18'000'000 / kWorkerCount;
  const uint32_t dim = GetParam() == OptimizerKind::kRowWiseAdagrad ? 3 : 1;
  Model model({.name = "item", .optimizer = GetParam(), .row_count = 1, .dim = dim, .rows_per_step = 1},
              kLongStepCount);
  std::vector<RowUpdate> updates;
  for (uint32_t worker = 0; worker < kWorkerCount; ++worker) {
    ReadChecker checker(model.plan);
    for (uint64_t step = 1; step <= kLongStepCount; ++step) {
      model.plan.generate_updates(worker, step, updates);
      if (step > kLongStepCount - 100'000) {
        const ReadViolations violations = checker.check_pull(updates, model.pull_rows({worker, step}));
        ASSERT_EQ(violations.stale_count + violations.backward_count, 0) << "worker " << worker << ", step " << step;
      }
      model.apply_update(updates[0]);
    }
  }
  expect_violations(*model.observe_rows(), false, false);
}

INSTANTIATE_TEST_SUITE_P(KindsOfCounter, HotRow,
                         testing::Values(OptimizerKind::kSgd, OptimizerKind::kRowWiseAdagrad, OptimizerKind::kFtrl));

TEST(ReadChecker, ARowWisePreviewIsCheckedButBoundsNoLaterRead) {
  const Model model(
      {.name = "item", .optimizer = OptimizerKind::kRowWiseAdagrad, .row_count = 1, .dim = 1, .rows_per_step = 1},
      kStepCount);
  const std::vector<RowUpdate> updates{{0, 0, 1}};
  ReadChecker checker(model.plan);
  const auto check_preview = [&](float value) { return checker.check_pull(updates, {&value, 1}, updates); };
  checker.check_pull(updates, std::vector<float>{5});
  for (const float value : {7.0F, 6.0F}) {
    const ReadViolations violations = check_preview(value);
    EXPECT_EQ(violations.stale_count + violations.backward_count, 0);
  }
  EXPECT_EQ(check_preview(5).stale_count, 1);
  EXPECT_EQ(check_preview(4).backward_count, 1);
}

TEST(TablePlan, AWorkerRereadsARowOfALargeUniformTable) {
  const Model model({.name = "item", .row_count = 250'000'000, .dim = 4, .rows_per_step = 8, .prefill = false},
                    kStepCount);
  ReadChecker checker(model.plan);
  checker.check_pull(model.list_updates({0, 2}), model.pull_rows({0, 2}));
  EXPECT_EQ(checker.check_pull(model.list_updates({0, 3}), model.pull_rows({0, 3})).stale_count, 1);
}

}  // namespace
}  // namespace chainps::bench
