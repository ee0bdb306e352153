#include "base/value_check.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <vector>

#include "base/simd.h"

namespace chainps {
namespace {

TEST(ValueCheckTest, AcceptsExactlyTheValuesWithAFiniteSquare) {
  const float largest = std::nextafter(kMagnitudeLimit, 0.0F);
  for (const float magnitude :
       {0.0F, std::numeric_limits<float>::denorm_min(), 1.0F, largest, kMagnitudeLimit, INFINITY, NAN}) {
    for (const float value : {magnitude, -magnitude}) {
      EXPECT_EQ(find_invalid_value({&value, 1}).has_value(), !std::isfinite(value * value)) << value;
    }
  }
}

TEST(ValueCheckTest, FindsTheFirstInvalidValueAtEveryIndexAndSimdLevel) {
  for (const SimdLevel level : list_simd_levels()) {
    set_simd_level(level);
    for (size_t size = 0; size < 100; ++size) {
      std::vector<float> values(size, -1);
      ASSERT_EQ(find_invalid_value(values), std::nullopt);
      for (size_t index = 0; index < size; ++index) {
        values.assign(size, -1);
        values[index] = NAN;
        ASSERT_EQ(find_invalid_value(values), index);
        values.back() = INFINITY;
        ASSERT_EQ(find_invalid_value(values), index);
      }
    }
  }
}

}  // namespace
}  // namespace chainps
