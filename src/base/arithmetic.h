#pragma once

#include <algorithm>
#include <cstdint>

namespace chainps {

constexpr uint64_t subtract_or_zero(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace chainps
