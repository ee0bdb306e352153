#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace chainps {

enum class Bfloat16 : uint16_t;

/// The smallest magnitude whose square overflows float32.
inline constexpr float kMagnitudeLimit = 0x1p64F;

/// Returns the index of the first value that is NaN or whose magnitude is at least `magnitude_limit`.
std::optional<size_t> find_invalid_value(std::span<const float> values, float magnitude_limit = kMagnitudeLimit);
std::optional<size_t> find_invalid_value(std::span<const Bfloat16> values, float magnitude_limit = kMagnitudeLimit);

/// Returns the squared L2 norm.
double sum_squares(std::span<const float> values);
double sum_squares(std::span<const Bfloat16> values);

}  // namespace chainps
