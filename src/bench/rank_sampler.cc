#include "bench/rank_sampler.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace chainps::bench {
namespace {

/// A rank that is expected to be drawn this often per set is missing from 0.03% of the sets.
constexpr double kCertainDrawCount = 8;
/// Above this, a set is the most popular ranks anyway, and bucket weights would underflow.
constexpr double kMaxEffectiveExponent = 10'000;
constexpr uint32_t kBucketGrowthDivisor = 64;
constexpr uint32_t kNoRank = UINT32_MAX;

/// Inserts into an open-addressing set. Returns false if `rank` was present.
bool insert_rank(std::span<uint32_t> slots, uint32_t rank) {
  size_t index = scale_bits(rank * 0x9e3779b1, slots.size());
  while (slots[index] != kNoRank) {
    if (slots[index] == rank) return false;
    if (++index == slots.size()) index = 0;
  }
  slots[index] = rank;
  return true;
}

}  // namespace

RankSampler::RankSampler(uint32_t rank_count, double exponent, uint32_t sample_size) {
  exponent = std::min(exponent, kMaxEffectiveExponent);
  // If rank 0 is drawn exp(log_scale) times per set, a rank that is drawn n times is present with probability
  // 1 - exp(-n). Bisection finds the scale at which these probabilities sum to sample_size.
  double log_scale = 0;
  const auto get_draw_count = [&](double rank) { return std::exp(log_scale - exponent * std::log1p(rank)); };
  const auto get_mean_draw_count = [&](const Bucket& bucket) {
    return get_draw_count(bucket.first_rank + (bucket.rank_count - 1) / 2.0);
  };
  const std::vector<Bucket> all_buckets = make_buckets(0, rank_count);
  double low = -50;
  double high = 50 + exponent * std::log1p(rank_count);
  for (int iteration = 0; iteration < 60; ++iteration) {
    log_scale = (low + high) / 2;
    double expected_size = 0;
    for (const Bucket& bucket : all_buckets)
      expected_size -= bucket.rank_count * std::expm1(-get_mean_draw_count(bucket));
    (expected_size < sample_size ? low : high) = log_scale;
  }
  top_rank_probability_ = -std::expm1(-get_draw_count(0));
  while (certain_rank_count_ < sample_size && get_draw_count(certain_rank_count_) > kCertainDrawCount)
    ++certain_rank_count_;
  if (certain_rank_count_ == sample_size) return;

  buckets_ = make_buckets(certain_rank_count_, rank_count);
  std::vector<double> weights(buckets_.size());
  std::ranges::transform(buckets_, weights.begin(),
                         [&](const Bucket& bucket) { return bucket.rank_count * get_mean_draw_count(bucket); });
  build_alias_table(std::move(weights));
}

std::vector<RankSampler::Bucket> RankSampler::make_buckets(uint32_t first_rank, uint32_t end_rank) {
  std::vector<Bucket> buckets;
  for (uint32_t rank = first_rank; rank < end_rank; rank += buckets.back().rank_count) {
    buckets.push_back({.first_rank = rank, .rank_count = std::min(1 + rank / kBucketGrowthDivisor, end_rank - rank)});
  }
  return buckets;
}

// Vose's method.
void RankSampler::build_alias_table(std::vector<double> weights) {
  const double mean_weight = std::accumulate(weights.begin(), weights.end(), 0.0) / static_cast<double>(weights.size());
  std::vector<uint32_t> light_indexes;
  std::vector<uint32_t> heavy_indexes;
  const auto classify_bucket = [&](uint32_t index) {
    (weights[index] < mean_weight ? light_indexes : heavy_indexes).push_back(index);
  };
  for (uint32_t index = 0; index < weights.size(); ++index) classify_bucket(index);
  while (!light_indexes.empty() && !heavy_indexes.empty()) {
    const uint32_t light = light_indexes.back();
    const uint32_t heavy = heavy_indexes.back();
    light_indexes.pop_back();
    heavy_indexes.pop_back();
    buckets_[light].alias_threshold = static_cast<uint32_t>(weights[light] / mean_weight * UINT32_MAX);
    buckets_[light].alias_index = heavy;
    weights[heavy] -= mean_weight - weights[light];
    classify_bucket(heavy);
  }
}

uint32_t RankSampler::draw_rank(uint64_t bits) const {
  const uint32_t index = scale_bits(bits >> 32, buckets_.size());
  const uint32_t alias_index = buckets_[index].alias_index;
  const Bucket& bucket = buckets_[static_cast<uint32_t>(bits) > buckets_[index].alias_threshold ? alias_index : index];
  return bucket.first_rank + scale_bits(mix_bits(bits), bucket.rank_count);
}

void RankSampler::sample_ranks(Random random, uint64_t anchor_bits, std::span<uint32_t> ranks) const {
  thread_local std::vector<uint32_t> slot_storage;
  slot_storage.assign(8 * (ranks.size() - certain_rank_count_), kNoRank);
  const std::span slots(slot_storage);
  std::iota(ranks.begin(), ranks.begin() + certain_rank_count_, 0);
  size_t size = certain_rank_count_;
  for (uint64_t bits = anchor_bits; size < ranks.size(); bits = random.generate_bits()) {
    const uint32_t rank = draw_rank(bits);
    if (insert_rank(slots, rank)) ranks[size++] = rank;
  }
}

}  // namespace chainps::bench
