#include "base/value_check.h"

#include <algorithm>
#include <bit>
#include <cstdint>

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

}  // namespace

std::optional<size_t> find_invalid_value(std::span<const float> values, float magnitude_limit) {
  return find_magnitude_at_least(values, magnitude_limit);
}

std::optional<size_t> find_invalid_value(std::span<const Bfloat16> values, float magnitude_limit) {
  return find_magnitude_at_least(values, magnitude_limit);
}

}  // namespace chainps
