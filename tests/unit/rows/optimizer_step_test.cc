#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <set>

#include "base/simd.h"
#include "base/value_check.h"
#include "test_table.h"

namespace chainps {
namespace {

/// The published update rules, in double precision.
struct ReferenceRow {
  explicit ReferenceRow(const Values& initial)
      : values(initial.begin(), initial.end()), squares(initial.size()), sums(initial.size()) {}

  void apply_gradient(const Optimizer& optimizer, const Values& gradient) {
    const double rate = optimizer.learning_rate;
    const double mean_square =
        std::inner_product(gradient.begin(), gradient.end(), gradient.begin(), 0.0) / gradient.size();
    ++step_count;
    for (size_t i = 0; i < values.size(); ++i) {
      const double g = gradient[i];
      const auto get_root = [&] { return std::sqrt(optimizer.initial_accumulator + squares[i]); };
      switch (optimizer.kind) {
        case OptimizerKind::kSgd:
          values[i] -= rate * g;
          break;
        case OptimizerKind::kAdagrad:
        case OptimizerKind::kRowWiseAdagrad:
          squares[i] += optimizer.kind == OptimizerKind::kAdagrad ? g * g : mean_square;
          values[i] -= rate * g / (get_root() + optimizer.epsilon);
          break;
        case OptimizerKind::kAdam:
          sums[i] = std::lerp(g, sums[i], optimizer.beta1);
          squares[i] = std::lerp(g * g, squares[i], optimizer.beta2);
          values[i] -= rate * std::sqrt(1 - std::pow(optimizer.beta2, step_count)) /
                       (1 - std::pow(optimizer.beta1, step_count)) * sums[i] / (get_root() + optimizer.epsilon);
          break;
        case OptimizerKind::kFtrl: {
          const double previous_root = get_root();
          squares[i] += g * g;
          sums[i] += g - (get_root() - previous_root) / rate * values[i];
          const double quadratic = (optimizer.beta + get_root()) / rate + 2 * optimizer.l2;
          values[i] =
              std::abs(sums[i]) <= optimizer.l1 ? 0 : (std::copysign(optimizer.l1, sums[i]) - sums[i]) / quadratic;
        }
      }
    }
  }

  std::vector<double> values;
  std::vector<double> squares;
  std::vector<double> sums;
  int step_count = 0;
};

struct OptimizerCase {
  Optimizer optimizer;
  uint64_t golden_hash;
};

class OptimizerTest : public testing::TestWithParam<OptimizerCase> {};

INSTANTIATE_TEST_SUITE_P(
    All, OptimizerTest,
    testing::Values(OptimizerCase{Optimizer::make_sgd(0.1F), 0xf4de7e1328114c21},
                    OptimizerCase{Optimizer::make_adagrad(0.1F, 1e-3F, 0.2F), 0xf24b728db4022ea5},
                    OptimizerCase{Optimizer::make_rowwise_adagrad(0.1F, 1e-3F, 0.2F), 0xc68e3bf1c2c9d878},
                    OptimizerCase{Optimizer::make_adam(0.1F, 0.9, 0.999, 1e-3F), 0x0244d1e89cc29723},
                    OptimizerCase{Optimizer::make_ftrl(0.1F, 0.5F, 0.3F, 0.7F), 0x024ba1203ea4d0bd}),
    [](const auto& info) { return std::string(get_optimizer_name(info.param.optimizer.kind)); });

TEST_P(OptimizerTest, MatchesTheReferenceFormula) {
  for (const uint32_t dim : {1, 7, 64, 93}) {
    TestTable table({"item", dim, GetParam().optimizer, Initializer::make_uniform(-1, 1)});
    ReferenceRow expected(table.read_rows({5}));
    for (int step = 0; step < 300; ++step) {
      const Values gradient = make_random_values(dim, step);
      table.apply_gradients({5}, gradient);
      expected.apply_gradient(GetParam().optimizer, gradient);
      const Values actual = table.read_rows({5});
      for (size_t i = 0; i < dim; ++i)
        ASSERT_NEAR(actual[i], expected.values[i], 1e-5) << "dim " << dim << ", step " << step;
    }
  }
}

TEST_P(OptimizerTest, EverySimdLevelGivesTheGoldenHash) {
  const Ids ids{1, 2, 1, 3, 1, 2, 1};
  for (const SimdLevel level : list_simd_levels()) {
    set_simd_level(level);
    uint64_t hash = 0;
    for (uint32_t dim = 1; dim <= 1024; ++dim) {
      TestTable table({"item", dim, GetParam().optimizer});
      table.apply_gradients(ids, make_random_values(ids.size() * dim, dim));
      for (const float extreme : {-0.0F, 1e-40F, 1e-20F, 1.8e19F, -1.8e19F})
        table.apply_gradients({4}, Values(dim, extreme));
      hash = table.hash_records(hash);
    }
    EXPECT_EQ(hash, GetParam().golden_hash) << "level " << static_cast<int>(level);
  }
}

TEST_P(OptimizerTest, ExtremeValidInputLeavesEverythingFinite) {
  constexpr uint32_t kDim = 19;
  constexpr std::array kAssignedValues{0.0F, FLT_TRUE_MIN, -1.0F, 1e25F, FLT_MAX, -FLT_MAX};
  uint64_t counter = 0;
  const auto choose_value = [&](const Values& choices) { return choices[mix_bits(++counter) % choices.size()]; };
  const auto choose_parameter = [&] { return choose_value({0, FLT_TRUE_MIN, 1e-20F, 1, 1e20F, FLT_MAX}); };
  const auto choose_beta = [&] { return 1.0 - choose_value({1, 0.1F, 2e-16F}); };
  const auto is_finite = [](float value) { return std::isfinite(value); };
  const Values magnitudes{0, FLT_TRUE_MIN, 1e-25F, 1, std::nextafter(kMagnitudeLimit, 0.0F)};
  for (int trial = 0; trial < 2000; ++trial) {
    const Optimizer optimizer{GetParam().optimizer.kind,
                              1,
                              choose_parameter(),
                              choose_parameter(),
                              choose_beta(),
                              choose_beta(),
                              choose_parameter(),
                              choose_parameter(),
                              choose_parameter()};
    TestTable table({"item", kDim, optimizer});
    ASSERT_TRUE(validate_table_spec(table.rows.get_spec()).is_ok());
    table.rows.assign_rows(Ids{2}, Values(kDim, kAssignedValues[trial % kAssignedValues.size()]).data());
    for (int step = 0; step < 10; ++step) {
      Values gradient(kDim, choose_value(magnitudes));
      for (float& value : gradient) value *= choose_value({-1, 0, 1});
      const float learning_rate = choose_parameter();
      for (const uint64_t id : {1, 2}) table.rows.apply_gradients(Ids{id}, gradient.data(), learning_rate);
      ASSERT_TRUE(std::ranges::all_of(table.read_rows({1, 2}), is_finite)) << "trial " << trial;
      ASSERT_TRUE(std::ranges::all_of(table.read_states({1, 2}), is_finite)) << "trial " << trial;
    }
  }
}

TEST_P(OptimizerTest, ZeroLearningRateKeepsTheValues) {
  TestTable table({"item", 2, GetParam().optimizer, Initializer::make_constant(3)});
  table.rows.apply_gradients(Ids{1}, Values{1, 0}.data(), 0);
  EXPECT_EQ(table.read_rows({1}), (Values{3, 3}));
}

TEST(AdagradTest, UnderflowWithZeroEpsilonStepsByAtMostTheLearningRate) {
  TestTable table({"item", 3, Optimizer::make_adagrad(1, 0)});
  table.apply_gradients({1}, {0, 1e-30F, 1e-23F});
  for (const float value : table.read_rows({1})) EXPECT_LE(std::abs(value), 1);
}

TEST_P(OptimizerTest, ZeroGradientKeepsAnAssignedRowAtAnyLearningRate) {
  const Values assigned{2, -0.5F, 0, 1e-30F, FLT_MAX};
  for (const float initial_accumulator : {0.0F, 0.1F}) {
    Optimizer optimizer = GetParam().optimizer;
    optimizer.initial_accumulator = initial_accumulator;
    TestTable table({"item", 5, optimizer});
    table.apply_gradients({1}, make_random_values(5, 0));
    table.rows.assign_rows(Ids{1}, assigned.data());
    for (const float learning_rate : {1e-6F, 0.1F, 10.0F}) {
      table.rows.apply_gradients(Ids{1}, Values(5).data(), learning_rate);
      EXPECT_EQ(table.read_rows({1}), assigned) << "learning rate " << learning_rate;
    }
  }
}

TEST(FtrlTest, AssignedRowContinuesFromTheLinearTermThatYieldsIt) {
  constexpr uint32_t kDim = 93;
  const Optimizer optimizer = Optimizer::make_ftrl(0.5F, 0.5F, 0.3F, 0.7F);
  const double quadratic =
      (optimizer.beta + std::sqrt(optimizer.initial_accumulator)) / optimizer.learning_rate + 2 * optimizer.l2;
  const Values assigned = make_random_values(kDim, 1000);
  std::set<uint64_t> hashes;
  for (const SimdLevel level : list_simd_levels()) {
    set_simd_level(level);
    TestTable table({"item", kDim, optimizer});
    table.rows.assign_rows(Ids{5}, assigned.data());
    ReferenceRow expected(assigned);
    for (size_t i = 0; i < kDim; ++i)
      expected.sums[i] = -assigned[i] * quadratic - std::copysign(optimizer.l1, assigned[i]);
    ptrdiff_t zero_count = 0;
    for (int step = 0; step < 300; ++step) {
      const Values gradient = make_random_values(kDim, step);
      table.apply_gradients({5}, gradient);
      expected.apply_gradient(optimizer, gradient);
      const Values actual = table.read_rows({5});
      for (size_t i = 0; i < kDim; ++i) ASSERT_NEAR(actual[i], expected.values[i], 1e-5) << "step " << step;
      zero_count += std::ranges::count(actual, 0);
    }
    EXPECT_GT(zero_count, 0);
    hashes.insert(table.hash_records());
  }
  EXPECT_EQ(hashes.size(), 1);
}

}  // namespace
}  // namespace chainps
