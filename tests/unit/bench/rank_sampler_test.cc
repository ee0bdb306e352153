#include "bench/rank_sampler.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <set>

namespace chainps::bench {
namespace {

TEST(RankSampler, YieldsDistinctRanksForAnyExponentAndSize) {
  const std::pair<uint32_t, uint32_t> sizes[] = {{1, 1}, {100, 99}, {5000, 5000}, {250'000'000, 1536}, {UINT32_MAX, 7}};
  for (const double exponent : {0.0, 1e-9, 0.5, 1.0, 1.05, 3.0, 50.0, 1e9}) {
    for (const auto& [rank_count, sample_size] : sizes) {
      std::vector<uint32_t> ranks(sample_size);
      RankSampler(rank_count, exponent, sample_size).sample_ranks(Random(1), 2, ranks);
      const std::set distinct_ranks(ranks.begin(), ranks.end());
      EXPECT_EQ(distinct_ranks.size(), sample_size) << exponent;
      EXPECT_LT(*distinct_ranks.rbegin(), rank_count) << exponent;
    }
  }
}

TEST(RankSampler, MatchesRejectionOfDuplicatesFromAnExactDistribution) {
  constexpr uint32_t kRankCount = 100'000;
  constexpr uint32_t kSampleSize = 128;
  constexpr int kSetCount = 2000;
  for (const double exponent : {0.0, 1.05, 1.5}) {
    const RankSampler sampler(kRankCount, exponent, kSampleSize);
    std::discrete_distribution<uint32_t> exact(kRankCount, 0.5, kRankCount + 0.5,
                                               [&](double x) { return std::pow(x, -exponent); });
    std::mt19937_64 engine;
    std::vector<double> expected_counts(18);  // By the bit width of the rank.
    std::vector<double> actual_counts(18);
    std::vector<uint32_t> ranks(kSampleSize);
    for (int index = 0; index < kSetCount; ++index) {
      std::set<uint32_t> exact_ranks;
      while (exact_ranks.size() < kSampleSize) exact_ranks.insert(exact(engine));
      for (const uint32_t rank : exact_ranks) ++expected_counts[std::bit_width(rank)];
      sampler.sample_ranks(Random(index), engine(), ranks);
      for (const uint32_t rank : ranks) ++actual_counts[std::bit_width(rank)];
    }
    for (size_t width = 0; width < expected_counts.size(); ++width) {
      EXPECT_NEAR(actual_counts[width], expected_counts[width], 6 * std::sqrt(expected_counts[width] + 1)) << exponent;
    }
  }
}

}  // namespace
}  // namespace chainps::bench
