#pragma once

#include <cstdint>
#include <random>

namespace chainps {

/// Never returns 0.
inline uint64_t generate_random_id() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

}  // namespace chainps
