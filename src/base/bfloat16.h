#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "base/simd.h"

namespace chainps {

/// The upper half of a float32: the same exponent, and 8 significant bits.
enum class Bfloat16 : uint16_t {};

/// Rounds a finite `value` to nearest, ties to even, but never to infinity.
constexpr Bfloat16 encode_bfloat16(float value) {
  constexpr uint32_t kSignBit = 0x8000'0000;
  constexpr uint32_t kMaxMagnitudeBits = 0x7F7F'0000;
  const auto bits = std::bit_cast<uint32_t>(value);
  const uint32_t clamped_bits = (bits & kSignBit) | std::min(bits & ~kSignBit, kMaxMagnitudeBits);
  return static_cast<Bfloat16>((clamped_bits + 0x7FFF + (clamped_bits >> 16 & 1)) >> 16);
}

constexpr float decode_bfloat16(Bfloat16 value) { return std::bit_cast<float>(static_cast<uint32_t>(value) << 16); }

inline void encode_bfloat16(std::span<const float> values, Bfloat16* output) {
  run_vectorized([=] { std::ranges::transform(values, output, [](float value) { return encode_bfloat16(value); }); });
}

inline void decode_bfloat16(std::span<const Bfloat16> values, float* output) {
  run_vectorized(
      [=] { std::ranges::transform(values, output, [](Bfloat16 value) { return decode_bfloat16(value); }); });
}

}  // namespace chainps
