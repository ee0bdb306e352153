#pragma once

#include <cstdint>

#include "base/hash.h"

namespace chainps::bench {

/// Maps 32 random `bits` to [0, bound).
constexpr uint32_t scale_bits(uint32_t bits, uint32_t bound) { return (uint64_t{bits} * bound) >> 32; }

/// SplitMix64. Unlike the standard distributions, it yields the same numbers with every standard library, and it is
/// cheap enough to seed anew for each step.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t generate_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  uint32_t generate_below(uint32_t bound) { return scale_bits(generate_bits(), bound); }
  /// Returns a number in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_bits() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

}  // namespace chainps::bench
