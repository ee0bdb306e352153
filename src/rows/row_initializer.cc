#include "rows/row_initializer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>

#include "base/hash.h"
#include "base/simd.h"

namespace chainps {
namespace {

/// A counter-based generator: returns an odd multiple of 2^-24 in (0, 1). It uses only 32-bit operations, which
/// every vector instruction set has. The rounds are those of the MurmurHash3 finalizer.
float generate_uniform(uint64_t row_key, uint32_t column) {
  uint32_t bits = static_cast<uint32_t>(row_key) + column * 0x9e3779b9;
  bits = (bits ^ (bits >> 16)) * 0x85ebca6b + static_cast<uint32_t>(row_key >> 32);
  bits = (bits ^ (bits >> 13)) * 0xc2b2ae35;
  bits ^= bits >> 16;
  return static_cast<float>(static_cast<int32_t>(bits >> 8 | 1)) * 0x1p-24F;
}

/// Horner's rule, with the coefficient of the highest degree first.
template <class... Coefficients>
float evaluate_polynomial(float x, float leading, Coefficients... coefficients) {
  float result = leading;
  ((result = result * x + coefficients), ...);
  return result;
}

/// The natural logarithm of a positive normal number. Results of std::log differ between versions of libm.
float compute_logarithm(float x) {
  constexpr int kMantissaBits = 23;
  const auto bits = std::bit_cast<int32_t>(x);
  const int32_t exponent = (bits - std::bit_cast<int32_t>(std::numbers::sqrt2_v<float> / 2)) >> kMantissaBits;
  const auto mantissa = std::bit_cast<float>(bits - (exponent << kMantissaBits));  // In [sqrt(1/2), sqrt(2)).
  const float ratio = (mantissa - 1) / (mantissa + 1);                             // log(mantissa) = 2 atanh(ratio)
  return static_cast<float>(exponent) * std::numbers::ln2_v<float> +
         ratio * evaluate_polynomial(ratio * ratio, 2.0F / 7, 2.0F / 5, 2.0F / 3, 2.0F);
}

/// The inverse of the standard normal distribution function, after M. Giles, "Approximating the erfinv function".
float compute_normal_quantile(float probability) {
  const float x = 2 * probability - 1;
  const float w = -compute_logarithm((1 - x) * (1 + x));
  const float central =
      evaluate_polynomial(w - 2.5F, 2.81022636e-08F, 3.43273939e-07F, -3.5233877e-06F, -4.39150654e-06F, 0.00021858087F,
                          -0.00125372503F, -0.00417768164F, 0.246640727F, 1.50140941F);
  const float tail =
      evaluate_polynomial(std::sqrt(w) - 3, -0.000200214257F, 0.000100950558F, 0.00134934322F, -0.00367342844F,
                          0.00573950773F, -0.0076224613F, 0.00943887047F, 1.00167406F, 2.83297682F);
  return std::numbers::sqrt2_v<float> * x * (w < 5 ? central : tail);
}

/// Sets values[column] = generate(column). A partial block is computed whole, which is faster than a scalar loop.
template <class Generator>
void generate_columns(uint32_t dim, float* values, Generator generate) {
  run_vectorized([=] {
    constexpr uint32_t kBlockSize = 16;
    for (uint32_t first = 0; first < dim; first += kBlockSize) {
      std::array<float, kBlockSize> block;
#pragma GCC unroll 1  // Unrolling would precede vectorization and prevent it.
      for (uint32_t lane = 0; lane < kBlockSize; ++lane) block[lane] = generate(first + lane);
      if (dim - first >= kBlockSize) {
        std::copy_n(block.begin(), kBlockSize, values + first);
      } else {
        std::copy_n(block.begin(), dim - first, values + first);
      }
    }
  });
}

}  // namespace

RowInitializer::RowInitializer(const TableSpec& spec)
    : initializer_(spec.initializer),
      table_key_(hash_bytes(std::as_bytes(std::span(spec.name)), spec.initializer.seed)),
      dim_(spec.dim),
      state_dim_(get_state_dim(spec)),
      accumulator_count_(spec.optimizer.kind == OptimizerKind::kAdam ? 0 : std::min(dim_, state_dim_)),
      initial_accumulator_(spec.optimizer.initial_accumulator) {}

void RowInitializer::fill_values(uint64_t id, float* values) const {
  const uint64_t row_key = mix_bits(id + table_key_);
  const float offset = initializer_.offset;
  const float scale = initializer_.scale;
  switch (initializer_.kind) {
    case InitializerKind::kConstant:
      std::fill_n(values, dim_, offset);
      break;
    case InitializerKind::kUniform:
      generate_columns(dim_, values,
                       [=](uint32_t column) { return offset + scale * generate_uniform(row_key, column); });
      break;
    case InitializerKind::kNormal:
      generate_columns(dim_, values, [=](uint32_t column) {
        return offset + scale * compute_normal_quantile(generate_uniform(row_key, column));
      });
      break;
  }
}

void RowInitializer::fill_state(float* state) const {
  // Calls of memset() would take a tenth of the time of creating a narrow row.
  const float accumulator = initial_accumulator_;
  for (uint32_t column = 0; column < state_dim_; ++column)
    state[column] = column < accumulator_count_ ? accumulator : 0;
}

}  // namespace chainps
