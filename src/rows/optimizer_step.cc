#include "rows/optimizer_step.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "base/constant_dim.h"
#include "base/error.h"
#include "base/simd.h"
#include "base/tensor_blocks.h"
#include "base/value_check.h"

namespace chainps {
namespace {

constexpr float kMaxFloat = std::numeric_limits<float>::max();
/// The square of a smaller gradient underflows, so its accumulator can be 0. This floor keeps gradient / divisor <= 1.
constexpr float kMinDivisor = 0x1p-63F;

// By value, unlike std::min and std::max, and in the operand order of the vector instructions.
float limit_above(float value, float maximum) { return value < maximum ? value : maximum; }
float limit_below(float value, float minimum) { return value > minimum ? value : minimum; }

/// By default it replaces only infinities, which would turn into NaN in a later step.
float limit_magnitude(float value, float maximum = kMaxFloat) {
  return limit_below(limit_above(value, maximum), -maximum);
}

/// Sums in a fixed number of lanes, so that the order of additions does not depend on the vector width.
float sum_squares(const float* values, size_t count) {
  using Lanes [[gnu::vector_size(32)]] = float;
  constexpr size_t kLaneCount = sizeof(Lanes) / sizeof(float);
  Lanes sums{};
  size_t index = 0;
  for (; index + kLaneCount <= count; index += kLaneCount) {
    Lanes lanes;
    std::memcpy(&lanes, values + index, sizeof(lanes));
    sums += lanes * lanes;
  }
  float sum = ((sums[0] + sums[4]) + (sums[2] + sums[6])) + ((sums[1] + sums[5]) + (sums[3] + sums[7]));
  for (; index < count; ++index) sum += values[index] * values[index];
  return sum;
}

/// Returns sqrt(1 - beta2^step_count) / (1 - beta1^step_count). Results of std::pow differ between versions of libm, so
/// it exponentiates by squaring.
double compute_bias_correction(double beta1, double beta2, uint32_t step_count) {
  using Pair [[gnu::vector_size(16)]] = double;
  using PairBits [[gnu::vector_size(16)]] = uint64_t;
  constexpr Pair kOnes{1, 1};
  Pair powers = kOnes;
  for (Pair bases{beta1, beta2}; step_count != 0; step_count /= 2, bases *= bases) {
    const uint64_t mask = -uint64_t{step_count % 2};  // A branch would be unpredictable.
    powers *= std::bit_cast<Pair>((std::bit_cast<PairBits>(bases) & mask) | (std::bit_cast<PairBits>(kOnes) & ~mask));
  }
  return std::sqrt(1 - powers[1]) / (1 - powers[0]);
}

struct SgdStep {
  float learning_rate;

  void operator()(size_t dim, const float* __restrict gradient, float* __restrict values, float* /*state*/) const {
    for (size_t i = 0; i < dim; ++i) values[i] = limit_magnitude(values[i] - learning_rate * gradient[i]);
  }
};

/// torch.optim.Adagrad.
struct AdagradStep {
  float learning_rate;
  float epsilon;

  void operator()(size_t dim, const float* __restrict gradient, float* __restrict values,
                  float* __restrict accumulators) const {
    for (size_t i = 0; i < dim; ++i) {
      accumulators[i] = limit_above(accumulators[i] + gradient[i] * gradient[i], kMaxFloat);
      values[i] = limit_magnitude(values[i] - learning_rate * (gradient[i] / (std::sqrt(accumulators[i]) + epsilon)));
    }
  }
};

/// FBGEMM's row-wise Adagrad.
struct RowWiseAdagradStep {
  float learning_rate;
  float epsilon;

  void operator()(size_t dim, const float* gradient, float* values, float* accumulator) const {
    *accumulator = limit_above(*accumulator + sum_squares(gradient, dim) / static_cast<float>(dim), kMaxFloat);
    const float step_size = limit_above(learning_rate / (std::sqrt(*accumulator) + epsilon), kMaxFloat);
    SgdStep{step_size}(dim, gradient, values, nullptr);
  }
};

/// torch.optim.SparseAdam, with a step count per row.
struct AdamStep {
  float learning_rate;
  float epsilon;
  double beta1;
  double beta2;

  void operator()(size_t dim, const float* __restrict gradient, float* __restrict values,
                  float* __restrict state) const {
    float* first_moments = state;
    float* second_moments = state + dim;
    const auto step_count = static_cast<uint32_t>(++state[2 * dim]);
    const double bias_correction = compute_bias_correction(beta1, beta2, step_count);
    const auto step_size = static_cast<float>(std::min<double>(learning_rate * bias_correction, kMaxFloat));
    const auto first_weight = static_cast<float>(1 - beta1);
    const auto second_weight = static_cast<float>(1 - beta2);
    for (size_t i = 0; i < dim; ++i) {
      const float first = first_moments[i] + (gradient[i] - first_moments[i]) * first_weight;
      const float second = second_moments[i] + (gradient[i] * gradient[i] - second_moments[i]) * second_weight;
      first_moments[i] = first;
      second_moments[i] = limit_above(second, kMaxFloat);
      values[i] = limit_magnitude(values[i] - step_size * (first / (std::sqrt(second) + epsilon)));
    }
  }
};

/// FTRL computes each value from its linear term and the learning rate, so it would erase an assigned value, and a
/// linear term computed once would fit only one learning rate. This marker stands for the linear term that yields the
/// current value. It lasts until the value becomes 0, which many terms yield. No sum that starts at +0 produces it.
constexpr float kImpliedLinearTerm = -0.0F;

bool is_implied_linear_term(float term) {
  return std::bit_cast<uint32_t>(term) == std::bit_cast<uint32_t>(kImpliedLinearTerm);
}

/// keras.optimizers.Ftrl with learning_rate_power = -0.5 and no shrinkage.
struct FtrlStep {
  float inverse_learning_rate;
  float l1;
  float quadratic_offset;

  void operator()(size_t dim, const float* gradient, float* values, float* state) const {
    uint32_t implied_count = 0;
    for (size_t i = 0; i < dim; ++i) implied_count += is_implied_linear_term(state[dim + i]) ? 1 : 0;
    implied_count > 0 ? update_row<true>(dim, gradient, values, state)
                      : update_row<false>(dim, gradient, values, state);
  }

  template <bool kHasImpliedTerms>
  void update_row(size_t dim, const float* __restrict gradient, float* __restrict values,
                  float* __restrict state) const {
    float* accumulators = state;
    float* linear_terms = state + dim;
    for (size_t i = 0; i < dim; ++i) {
      const float accumulator = limit_above(accumulators[i] + gradient[i] * gradient[i], kMaxFloat);
      const float root = std::sqrt(accumulator);
      const float sigma = limit_above((root - std::sqrt(accumulators[i])) * inverse_learning_rate, kMaxFloat);
      const float quadratic = limit_below(root * inverse_learning_rate + quadratic_offset, kMinDivisor);
      const float value = values[i];
      const float stored_linear = linear_terms[i] + (gradient[i] - sigma * value);
      // 0 where the stored term applies. GCC 12 would not vectorize this loop with bool variables.
      const float implied_value = kHasImpliedTerms && is_implied_linear_term(linear_terms[i]) ? value : 0;
      const float implied_linear = gradient[i] - value * quadratic - std::copysign(l1, value);
      const float linear = limit_magnitude(implied_value != 0 ? implied_linear : stored_linear);
      const float thresholded_value = (limit_magnitude(linear, l1) - linear) / quadratic;
      // While the value of an implied term keeps its sign, l1 cancels. The shorter formula does not round it away.
      const float shifted_value = value - gradient[i] / quadratic;
      const float continued_value = std::copysign(1.0F, value) * shifted_value > 0 ? shifted_value : thresholded_value;
      const float new_value = limit_magnitude(implied_value != 0 ? continued_value : thresholded_value);
      accumulators[i] = accumulator;
      linear_terms[i] = kHasImpliedTerms && limit_above(std::abs(implied_value), std::abs(new_value)) != 0
                            ? kImpliedLinearTerm
                            : linear;
      values[i] = new_value;
    }
  }
};

void apply_steps_without_decay(const Optimizer& optimizer, float learning_rate, size_t dim,
                               std::span<float* const> rows, const float* gradients, RowPrefetcher* prefetcher) {
  const auto make_kernel = [=](auto step) {
    return [=](size_t row_dim) {
      for (size_t index = 0; index < rows.size(); ++index) {
        if (prefetcher != nullptr) prefetcher->prefetch_next_row();
        if (float* row = rows[index]) step(row_dim, gradients + index * row_dim, row, row + row_dim);
      }
    };
  };
  // A constant dim would not help the optimizers that take a square root per value.
  const auto apply_steps = [&](auto step) { run_vectorized([dim, kernel = make_kernel(step)] { kernel(dim); }); };
  const float epsilon = limit_below(optimizer.epsilon, kMinDivisor);
  switch (optimizer.kind) {
    case OptimizerKind::kSgd:
      run_with_constant_dim(dim, make_kernel(SgdStep{learning_rate}));
      break;
    case OptimizerKind::kAdagrad:
      apply_steps(AdagradStep{learning_rate, epsilon});
      break;
    case OptimizerKind::kRowWiseAdagrad:
      run_with_constant_dim(dim, make_kernel(RowWiseAdagradStep{learning_rate, epsilon}));
      break;
    case OptimizerKind::kAdam:
      apply_steps(AdamStep{learning_rate, epsilon, optimizer.beta1, optimizer.beta2});
      break;
    case OptimizerKind::kFtrl:
      if (learning_rate == 0) break;
      apply_steps(FtrlStep{limit_above(1 / learning_rate, kMaxFloat), optimizer.l1,
                           2 * optimizer.l2 + optimizer.beta / learning_rate});
      break;
  }
}

/// FBGEMM's WeightDecayMode::L2 and DECOUPLE. Returns the gradient of the step, which may be in `storage`.
const float* apply_weight_decay(const Optimizer& optimizer, float learning_rate, std::span<float> values,
                                const float* gradient, float* storage) {
  const float weight_decay = optimizer.weight_decay;
  if (optimizer.kind == OptimizerKind::kAdam || optimizer.weight_decay_mode == WeightDecayMode::kDecoupled) {
    const float factor = limit_magnitude(1 - learning_rate * weight_decay);
    for (float& value : values) value = limit_magnitude(factor * value);
    return gradient;
  }
  for (size_t i = 0; i < values.size(); ++i) {
    storage[i] = limit_magnitude(gradient[i] + weight_decay * values[i], kMagnitudeLimit / 2);
  }
  return storage;
}

}  // namespace

void apply_optimizer_steps(const Optimizer& optimizer, float learning_rate, size_t dim, std::span<float* const> rows,
                           const float* gradients, RowPrefetcher* prefetcher) {
  if (optimizer.weight_decay == 0) {
    return apply_steps_without_decay(optimizer, learning_rate, dim, rows, gradients, prefetcher);
  }
  std::vector<float> storage(dim);
  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index] == nullptr) continue;
    const float* gradient =
        apply_weight_decay(optimizer, learning_rate, {rows[index], dim}, gradients + index * dim, storage.data());
    apply_steps_without_decay(optimizer, learning_rate, dim, rows.subspan(index, 1), gradient, prefetcher);
  }
}

void apply_step_without_padding(const TableSpec& spec, const Optimizer& optimizer, float learning_rate, uint64_t id,
                                float* row, const float* gradient) {
  const std::optional<PartialBlock> block = find_row_wise_partial_block(spec);
  const size_t dim = block && block->id == id ? block->used_count : spec.dim;
  // The state of such a row is one accumulator, which must follow its values.
  if (dim < spec.dim) std::swap(row[dim], row[spec.dim]);
  apply_optimizer_steps(optimizer, learning_rate, dim, {&row, 1}, gradient);
  if (dim < spec.dim) std::swap(row[dim], row[spec.dim]);
}

void prepare_warm_start(const TableSpec& spec, float* state) {
  if (spec.optimizer.kind == OptimizerKind::kFtrl) std::fill_n(state + spec.dim, spec.dim, kImpliedLinearTerm);
}

void transform_row(const TableSpec& spec, float* row, const float* coefficients) {
  const size_t dim = spec.dim;
  const bool has_linear_terms = spec.optimizer.kind == OptimizerKind::kFtrl;
  for (size_t i = 0; i < dim; ++i) {
    const float value = limit_magnitude(coefficients[i] * row[i] + coefficients[dim + i]);
    if (has_linear_terms && value != row[i]) row[2 * dim + i] = kImpliedLinearTerm;
    row[i] = value;
  }
}

Status validate_optimizer_states(const TableSpec& spec, std::span<const float> states) {
  constexpr float kMaxStepCount = 1 << 24;
  const size_t state_dim = get_state_dim(spec);
  const bool is_adam = spec.optimizer.kind == OptimizerKind::kAdam;
  for (size_t index = 0; index < states.size(); ++index) {
    const size_t column = index % state_dim;
    // Only Adam's first moments and FTRL's linear terms have a sign. Steps take the square root of most other values.
    const bool is_signed = is_adam ? column < spec.dim : column >= spec.dim;
    const float maximum = is_adam && column + 1 == state_dim ? kMaxStepCount : kMaxFloat;
    if (!is_signed && (states[index] < 0 || states[index] > maximum)) {
      return make_status(StatusCode::kInvalidArgument,
                         "table {:?}: column {} of the optimizer state must be from 0 to {}, got {}", spec.name, column,
                         maximum, states[index]);
    }
  }
  return {};
}

}  // namespace chainps
