#pragma once

#include <cstddef>
#include <optional>
#include <span>

namespace chainps {

/// The smallest magnitude whose square overflows float32.
inline constexpr float kMagnitudeLimit = 0x1p64F;

/// Returns the index of the first value that is NaN, is infinite, or has a square that overflows float32.
std::optional<size_t> find_invalid_value(std::span<const float> values);

}  // namespace chainps
