#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "chainps/status.h"

namespace chainps {

inline constexpr uint32_t kMaxDim = 65536;
inline constexpr uint32_t kMaxTableNameBytes = 1024;
inline constexpr uint32_t kMaxTensorRank = 64;
inline constexpr uint64_t kMaxTensorElements = uint64_t{1} << 40;

enum class OptimizerKind : uint32_t { kSgd = 0, kAdagrad = 1, kRowWiseAdagrad = 2, kAdam = 3, kFtrl = 4 };

/// The update rule of a table. An optimizer ignores the fields that do not name it.
///
/// Valid input never produces NaN or infinity: values and state saturate at the largest float32, an `epsilon` below
/// 2^-63 acts as 2^-63, and ftrl, which divides by the learning rate, skips a step whose learning rate is 0.
struct Optimizer {
  OptimizerKind kind = OptimizerKind::kSgd;
  float learning_rate = 0.01F;
  float epsilon = 0;              // adagrad, rowwise_adagrad, adam
  float initial_accumulator = 0;  // adagrad, rowwise_adagrad, ftrl
  double beta1 = 0;               // adam
  double beta2 = 0;               // adam
  float l1 = 0;                   // ftrl
  float l2 = 0;                   // ftrl
  float beta = 0;                 // ftrl

  static Optimizer make_sgd(float learning_rate);
  static Optimizer make_adagrad(float learning_rate, float epsilon = 1e-10F, float initial_accumulator = 0);
  static Optimizer make_rowwise_adagrad(float learning_rate, float epsilon = 1e-8F, float initial_accumulator = 0);
  static Optimizer make_adam(float learning_rate, double beta1 = 0.9, double beta2 = 0.999, float epsilon = 1e-8F);
  static Optimizer make_ftrl(float learning_rate, float l1 = 0, float l2 = 0, float beta = 0,
                             float initial_accumulator = 0.1F);

  bool operator==(const Optimizer&) const = default;
};

/// Returns "sgd", "adagrad", "rowwise_adagrad", "adam" or "ftrl".
std::string_view get_optimizer_name(OptimizerKind kind);

enum class InitializerKind : uint32_t { kConstant = 0, kUniform = 1, kNormal = 2 };

/// The value of a row that was never pushed: a pure function of (seed, table name, id). The default is zeros.
struct Initializer {
  InitializerKind kind = InitializerKind::kConstant;
  float offset = 0;  // The constant, the lower bound or the mean.
  float scale = 0;   // The width of the interval or the standard deviation.
  uint64_t seed = 0;

  static Initializer make_constant(float value) { return {InitializerKind::kConstant, value}; }
  static Initializer make_uniform(float low, float high, uint64_t seed = 0) {
    return {InitializerKind::kUniform, low, high - low, seed};
  }
  static Initializer make_normal(float mean, float standard_deviation, uint64_t seed = 0) {
    return {InitializerKind::kNormal, mean, standard_deviation, seed};
  }

  bool operator==(const Initializer&) const = default;
};

/// The definition of a table. A dense tensor is a table whose row i holds elements [i * dim, (i + 1) * dim).
struct TableSpec {
  std::string name;
  uint32_t dim = 0;
  Optimizer optimizer;
  Initializer initializer;
  std::vector<uint64_t> tensor_shape;  // Empty for a sparse table.

  bool operator==(const TableSpec&) const = default;
};

/// Returns the number of float32 values of optimizer state per row. Their layout is:
///   sgd              none
///   adagrad          dim accumulators
///   rowwise_adagrad  one accumulator
///   adam             dim first moments, dim second moments, the step count (which stops at 2^24)
///   ftrl             dim accumulators, dim linear terms (-0.0 after an assignment, while the value implies the term)
uint32_t get_state_dim(const TableSpec& spec);

/// Returns kInvalidArgument unless `learning_rate` is finite and not negative.
Status validate_learning_rate(float learning_rate);

/// Returns kInvalidArgument, naming the parameter and its value, unless servers can store `spec`.
Status validate_table_spec(const TableSpec& spec);

}  // namespace chainps
