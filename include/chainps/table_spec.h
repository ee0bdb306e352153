#pragma once

#include <array>
#include <cstdint>
#include <optional>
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

/// kL2 adds weight_decay * value to the gradient. kDecoupled multiplies the value by 1 - learning_rate * weight_decay.
enum class WeightDecayMode : uint32_t { kL2 = 0, kDecoupled = 1 };

/// The update rule of a table. An optimizer ignores the fields that do not name it.
///
/// Valid input never produces NaN or infinity: values and state saturate at the largest float32, an `epsilon` below
/// 2^-63 acts as 2^-63, and ftrl, which divides by the learning rate, skips a step whose learning rate is 0.
struct Optimizer {
  static constexpr std::array kEarlierFieldCounts = {9, 9, 9};  // For the stored formats.

  OptimizerKind kind = OptimizerKind::kSgd;
  float learning_rate = 0.01F;
  float epsilon = 0;              // adagrad, rowwise_adagrad, adam
  float initial_accumulator = 0;  // adagrad, rowwise_adagrad, ftrl
  double beta1 = 0;               // adam
  double beta2 = 0;               // adam
  float l1 = 0;                   // ftrl
  float l2 = 0;                   // ftrl
  float beta = 0;                 // ftrl
  /// As in FBGEMM, a step decays only its own row, and adam is always decoupled. ftrl requires 0.
  float weight_decay = 0;
  WeightDecayMode weight_decay_mode = WeightDecayMode::kL2;  // sgd, adagrad, rowwise_adagrad
  /// Any optimizer: a push fails with kInvalidArgument if the gradient of a row, after duplicate ids are summed, has a
  /// larger L2 norm, so that one corrupt batch cannot ruin the rows. It is off (0) because a suitable limit depends on
  /// the model, and each replica then reads every gradient once more. Turn it on, well above the usual norms, if the
  /// model trains continuously on unchecked data. See docs/monitoring.md and journal/training-visibility.md.
  float max_gradient_norm = 0;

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

/// What a push does with gradients for new ids while a server is at its memory limit.
enum class MemoryLimitAction : uint32_t {
  kFail = 0,  // The whole push fails with kResourceExhausted.
  kSkip = 1,  // Those gradients are discarded, and the rest of the push is applied.
};

inline constexpr double kMinTtlSeconds = 1;
inline constexpr double kMaxTtlSeconds = 1e9;
inline constexpr uint32_t kMaxMinPushCount = 65535;

/// When a sparse table creates and removes rows. By default nothing is removed and no gradient is discarded.
struct RowPolicy {
  /// A row is removed some time after it has gone this long without a write. Pulls and downtime do not count.
  std::optional<double> ttl_s;
  /// Each range removes its least recently written rows while it has more than its share of this number.
  std::optional<uint64_t> max_row_count;
  /// An id gets a row with this many pushes of gradients. The gradients of the earlier ones are discarded.
  uint32_t min_push_count = 1;
  MemoryLimitAction on_memory_limit = MemoryLimitAction::kFail;

  bool operator==(const RowPolicy&) const = default;
};

/// The definition of a table. A dense tensor is a table whose row i holds elements [i * dim, (i + 1) * dim).
struct TableSpec {
  static constexpr std::array kEarlierFieldCounts = {5, 5, 5};  // For the stored formats.

  std::string name;
  uint32_t dim = 0;
  Optimizer optimizer;
  Initializer initializer;
  std::vector<uint64_t> tensor_shape;  // Empty for a sparse table.
  RowPolicy row_policy;

  bool operator==(const TableSpec&) const = default;
};

/// Lets alter_table() reach a caller that sets the learning rate of each push, such as a PyTorch scheduler.
struct LearningRateScale {
  float declared_rate = 0;  // The table's rate as the caller knows it.
  float factor = 1;         // While the table has another rate, a push uses that times this, not its `learning_rate`.

  bool operator==(const LearningRateScale&) const = default;
};

/// What Client::alter_table() replaces. An empty field keeps its current value.
struct TableAlteration {
  std::optional<Optimizer> optimizer;  // With the table's kind and initial_accumulator.
  std::optional<RowPolicy> row_policy;
  /// For a caller that has derived the other fields from this definition: kConflict if the table has another by then.
  std::optional<TableSpec> expected_spec = {};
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
