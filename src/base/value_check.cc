#include "base/value_check.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>

#include "base/bfloat16.h"
#include "base/simd.h"

namespace chainps {
namespace {

/// The results are ordered like the magnitudes, with infinity and NaN above every finite value.
constexpr int32_t get_magnitude_bits(float value) { return std::bit_cast<int32_t>(value) & INT32_MAX; }
constexpr int32_t get_magnitude_bits(Bfloat16 value) { return get_magnitude_bits(decode_bfloat16(value)); }

template <class Value>
std::optional<size_t> find_magnitude_at_least(std::span<const Value> values, float magnitude_limit) {
  const int32_t limit_bits = get_magnitude_bits(magnitude_limit);
  // A loop with an early exit is not vectorized, so the search runs only when it will succeed.
  const int32_t maximum_bits = run_vectorized([values] {
    int32_t maximum = 0;
    for (const Value value : values) maximum = std::max(maximum, get_magnitude_bits(value));
    return maximum;
  });
  if (maximum_bits < limit_bits) return std::nullopt;
  const auto is_invalid = [=](Value value) { return get_magnitude_bits(value) >= limit_bits; };
  return std::ranges::find_if(values, is_invalid) - values.begin();
}

constexpr double widen_value(float value) { return value; }
constexpr double widen_value(Bfloat16 value) { return decode_bfloat16(value); }

template <class Value>
double sum_value_squares(std::span<const Value> values) {
  return run_vectorized([values] {
    std::array<double, 8> sums{};  // A single sum is not vectorized, because that would change its order.
    const auto add_squares = [&](std::span<const Value> group) {
      for (size_t index = 0; index < group.size(); ++index)
        sums[index] += widen_value(group[index]) * widen_value(group[index]);
    };
    size_t offset = 0;
    for (; offset + sums.size() <= values.size(); offset += sums.size())
      add_squares(values.subspan(offset, sums.size()));
    add_squares(values.subspan(offset));
    return std::accumulate(sums.begin(), sums.end(), 0.0);
  });
}

}  // namespace

double sum_squares(std::span<const float> values) { return sum_value_squares(values); }

double sum_squares(std::span<const Bfloat16> values) { return sum_value_squares(values); }

std::optional<size_t> find_invalid_value(std::span<const float> values, float magnitude_limit) {
  return find_magnitude_at_least(values, magnitude_limit);
}

std::optional<size_t> find_invalid_value(std::span<const Bfloat16> values, float magnitude_limit) {
  return find_magnitude_at_least(values, magnitude_limit);
}

}  // namespace chainps
