#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/random.h"

namespace chainps::bench {

/// Draws sets of distinct popularity ranks from a Zipf distribution, in constant time per rank for any exponent.
///
/// Ranks are grouped in buckets that widen by 1/64, and an alias table selects the bucket. The ranks that a set would
/// almost surely contain are included outright, which bounds the number of draws that are rejected as duplicates.
class RankSampler {
 public:
  /// Rank r has a probability proportional to (r + 1)^-exponent. Requires 1 <= sample_size <= rank_count.
  RankSampler(uint32_t rank_count, double exponent, uint32_t sample_size);

  /// Fills `ranks`, which has `sample_size` elements. Sets with the same `anchor_bits` have a random rank in common.
  void sample_ranks(Random random, uint64_t anchor_bits, std::span<uint32_t> ranks) const;
  /// The probability that a set contains rank 0.
  [[nodiscard]] double get_top_rank_probability() const { return top_rank_probability_; }

 private:
  struct Bucket {
    uint32_t first_rank = 0;
    uint32_t rank_count = 0;
    uint32_t alias_threshold = UINT32_MAX;  // Random bits above this select `alias_index` instead.
    uint32_t alias_index = 0;
  };

  static std::vector<Bucket> make_buckets(uint32_t first_rank, uint32_t end_rank);
  void build_alias_table(std::vector<double> weights);
  [[nodiscard]] uint32_t draw_rank(uint64_t bits) const;

  uint32_t certain_rank_count_ = 0;  // Every set contains the ranks below this.
  double top_rank_probability_ = 1;
  std::vector<Bucket> buckets_;  // The other ranks.
};

}  // namespace chainps::bench
