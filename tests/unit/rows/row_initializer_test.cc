#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/simd.h"
#include "test_table.h"

namespace chainps {
namespace {

constexpr uint32_t kDim = 50;

Values sample_values(const Initializer& initializer, const std::string& name = "item") {
  return TestTable({name, kDim, {}, initializer}).read_rows(make_sequential_ids(20'000));
}

/// For standard normal samples, returns the correlation of left[i] and right[i + lag].
double compute_correlation(const Values& left, const Values& right, int lag = 0) {
  return std::inner_product(right.begin() + lag, right.end(), left.begin(), 0.0) / left.size();
}

TEST(RowInitializerTest, UniformPassesTheKolmogorovSmirnovTest) {
  Values values = sample_values(Initializer::make_uniform(-1, 3));
  std::ranges::sort(values);
  EXPECT_GE(values.front(), -1);
  EXPECT_LE(values.back(), 3);
  const auto count = static_cast<double>(values.size());
  for (size_t rank = 0; rank < values.size(); ++rank) {
    ASSERT_NEAR((values[rank] + 1) / 4, rank / count, 1.95 / std::sqrt(count));  // Significance 0.001.
  }
}

TEST(RowInitializerTest, NormalIsTheQuantileOfUniform) {
  const Values uniform = sample_values(Initializer::make_uniform(0, 1));
  const Values normal = sample_values(Initializer::make_normal(1, 2));
  for (size_t index = 0; index < normal.size(); ++index) {
    const double expected = uniform[index];
    const double actual = std::erfc(-(normal[index] - 1.0) / 2 / std::numbers::sqrt2) / 2;
    ASSERT_NEAR(actual, expected, 2e-5 * std::min(expected, 1 - expected));
  }
}

TEST(RowInitializerTest, ColumnsRowsSeedsAndTablesAreUncorrelated) {
  constexpr double kTolerance = 0.0045;  // 4.5 standard errors.
  const Values values = sample_values(Initializer::make_normal(0, 1));
  for (int lag = 1; lag <= int{kDim} + 1; ++lag)
    EXPECT_NEAR(compute_correlation(values, values, lag), 0, kTolerance) << lag;
  EXPECT_NEAR(compute_correlation(values, sample_values(Initializer::make_normal(0, 1, 1))), 0, kTolerance);
  EXPECT_NEAR(compute_correlation(values, sample_values(Initializer::make_normal(0, 1), "user")), 0, kTolerance);
}

TEST(RowInitializerTest, EverySimdLevelGivesTheGoldenHash) {
  for (const SimdLevel level : list_simd_levels()) {
    set_simd_level(level);
    uint64_t hash = 0;
    for (const Initializer& initializer :
         {Initializer::make_uniform(-0.1F, 0.3F, 7), Initializer::make_normal(0.1F, 0.3F, 7)}) {
      for (uint32_t dim = 1; dim <= 1024; ++dim) {
        const Values values = TestTable({"item", dim, {}, initializer}).read_rows({0, dim, UINT64_MAX});
        hash = hash_bytes(std::as_bytes(std::span(values)), hash);
      }
    }
    EXPECT_EQ(hash, 0x23e56d80efe337e8U) << "level " << static_cast<int>(level);
  }
}

}  // namespace
}  // namespace chainps
