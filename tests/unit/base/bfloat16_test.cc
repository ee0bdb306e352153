#include "base/bfloat16.h"

#include <gtest/gtest.h>

#include <cfloat>
#include <cmath>

namespace chainps {
namespace {

TEST(Bfloat16, RoundsEveryIntervalToNearestEven) {
  for (uint16_t bits = 0; bits < 0x7F7F; ++bits) {
    const Bfloat16 lower{bits};
    const auto upper = static_cast<Bfloat16>(bits + 1);
    const float midpoint = decode_bfloat16(lower) / 2 + decode_bfloat16(upper) / 2;
    ASSERT_EQ(encode_bfloat16(decode_bfloat16(lower)), lower);
    ASSERT_EQ(encode_bfloat16(std::nextafter(midpoint, 0.0F)), lower);
    ASSERT_EQ(encode_bfloat16(midpoint), bits % 2 == 0 ? lower : upper);
    ASSERT_EQ(encode_bfloat16(std::nextafter(midpoint, FLT_MAX)), upper);
  }
}

TEST(Bfloat16, KeepsTheLargestValuesFinite) { EXPECT_EQ(decode_bfloat16(encode_bfloat16(-FLT_MAX)), -0x1.FEp127F); }

}  // namespace
}  // namespace chainps
