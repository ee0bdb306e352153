#include "chainps/table_spec.h"

#include <gtest/gtest.h>

#include <cmath>

namespace chainps {
namespace {

void expect_rejection(const TableSpec& spec, const std::string& expected_text) {
  const Status status = validate_table_spec(spec);
  EXPECT_EQ(status.code, StatusCode::kInvalidArgument);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_text, status.message);
}

TEST(TableSpecTest, AcceptsDefaultsAndLimits) {
  for (const Optimizer& optimizer :
       {Optimizer::make_sgd(0), Optimizer::make_adagrad(1, 0), Optimizer::make_rowwise_adagrad(1),
        Optimizer::make_adam(1), Optimizer::make_ftrl(1)}) {
    EXPECT_EQ(validate_table_spec({"encoder/größe.0", kMaxDim, optimizer, {}, {1 << 20, 1 << 20}}).message, "");
  }
}

TEST(TableSpecTest, RejectsBadNamesAndShapes) {
  expect_rejection({"", 1}, "table name length must be from 1 to 1024, got 0");
  expect_rejection({std::string(1025, 'a'), 1}, "got 1025");
  expect_rejection({"\xff", 1}, "table name must be UTF-8");
  expect_rejection({"item", 0}, "dim must be from 1 to 65536, got 0");
  expect_rejection({"item", kMaxDim + 1}, "got 65537");
  expect_rejection({"item", 1, {}, {}, {3, 0}}, "got [3, 0]");
  expect_rejection({"item", 1, {}, {}, {1ULL << 32, 1ULL << 32}}, "tensor_shape");
}

TEST(TableSpecTest, RejectsBadOptimizers) {
  expect_rejection({"item", 1, {static_cast<OptimizerKind>(5)}}, "optimizer kind");
  expect_rejection({"item", 1, Optimizer::make_sgd(NAN)}, "learning_rate must be in [0, inf), got nan");
  expect_rejection({"item", 1, Optimizer::make_sgd(INFINITY)}, "learning_rate");
  expect_rejection({"item", 1, Optimizer::make_adagrad(1, -1)}, "epsilon");
  expect_rejection({"item", 1, Optimizer::make_adagrad(1, 0, -1)}, "initial_accumulator");
  expect_rejection({"item", 1, Optimizer::make_adam(1, 0.9, 1)}, "beta2 must be in [0, 1), got 1");
  expect_rejection({"item", 1, Optimizer::make_ftrl(1, -1)}, "l1");
}

TEST(TableSpecTest, RejectsBadInitializers) {
  expect_rejection({"item", 1, {}, {static_cast<InitializerKind>(3)}}, "initializer kind");
  expect_rejection({"item", 1, {}, Initializer::make_constant(NAN)}, "initializer value");
  expect_rejection({"item", 1, {}, Initializer::make_uniform(1, -1)}, "high - low");
  expect_rejection({"item", 1, {}, Initializer::make_normal(0, 1e30F)}, "standard_deviation");
}

}  // namespace
}  // namespace chainps
