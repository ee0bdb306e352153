#pragma once

#include <cstddef>
#include <optional>
#include <span>

namespace chainps {

/// Returns the index of the first value that is NaN, is infinite, or has a square that overflows float32.
std::optional<size_t> find_invalid_value(std::span<const float> values);

}  // namespace chainps
