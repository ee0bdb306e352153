#include "safetensors/row_encoding.h"

#include <gtest/gtest.h>

#include <cfloat>
#include <cmath>

namespace chainps {
namespace {

float decode_half(uint16_t bits) {
  float value = 0;
  decode_row(ValueType::kFloat16, reinterpret_cast<const std::byte*>(&bits), 1, {&value, 1});
  return value;
}

std::optional<uint16_t> encode_half(float value) {
  uint16_t bits = 0;
  if (!encode_row(ValueType::kFloat16, {&value, 1}, reinterpret_cast<std::byte*>(&bits))) return std::nullopt;
  return bits;
}

TEST(RowEncodingTest, Float16RoundsToNearestEvenAtEveryBoundary) {
  constexpr uint16_t kMaxBits = 0x7BFF;
  EXPECT_EQ(decode_half(1), 0x1p-24F);
  EXPECT_EQ(decode_half(kMaxBits), 65504);
  for (uint16_t bits = 0; bits < kMaxBits; ++bits) {
    const float midpoint = (decode_half(bits) + decode_half(bits + 1)) / 2;
    ASSERT_EQ(encode_half(-decode_half(bits)), bits | 0x8000);
    ASSERT_EQ(encode_half(std::nextafter(midpoint, 0.0F)), bits);
    ASSERT_EQ(encode_half(midpoint), bits + bits % 2);
    ASSERT_EQ(encode_half(std::nextafter(midpoint, INFINITY)), bits + 1);
  }
  EXPECT_EQ(encode_half(std::nextafter(65520.0F, 0.0F)), kMaxBits);
  EXPECT_EQ(encode_half(-65520), std::nullopt);
}

TEST(RowEncodingTest, Int8IsWithinHalfAStepAtAnyMagnitude) {
  for (const float magnitude : {0.0F, FLT_TRUE_MIN, FLT_MIN, 200 * FLT_MIN, 1.0F, 3e20F, FLT_MAX}) {
    const std::array values = {magnitude, -magnitude, magnitude / 3, 0.0F};
    std::array<std::byte, 4> elements{};
    const float scale = encode_row(ValueType::kInt8, values, elements.data()).value_or(NAN);
    std::array<float, 4> output{};
    decode_row(ValueType::kInt8, elements.data(), scale, output);
    EXPECT_LE(scale, std::max(magnitude / 127, FLT_MIN));
    for (size_t index = 0; index < values.size(); ++index) EXPECT_NEAR(output[index], values[index], scale / 2);
  }
}

}  // namespace
}  // namespace chainps
