#include "rows/rank_sample.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace chainps {
namespace {

constexpr uint64_t kMaxSampleSize = 4096;
/// A bound is wrong about once in a billion samples.
constexpr double kStandardDeviationCount = 6;

/// Returns one random index from each of `sample_size` equal intervals of the indexes below `count`.
std::vector<uint64_t> draw_sample_indexes(uint64_t count, size_t sample_size, uint64_t seed) {
  std::vector<uint64_t> indexes(sample_size);
  for (size_t interval = 0; interval < sample_size; ++interval)
    indexes[interval] = (interval * count + mix_bits(mix_bits(seed) + interval) % count) / sample_size;
  return indexes;
}

}  // namespace

RankSample::RankSample(const RowTable& rows, RecordKind kind, uint64_t seed)
    : stored_count_(rows.find_store(kind)->get_row_count()),
      sample_size_(std::min(stored_count_, kMaxSampleSize)),
      may_have_expired_(rows.needs_sweep()),
      live_ranks_(rows.find_store(kind)->read_write_ranks(draw_sample_indexes(stored_count_, sample_size_, seed))) {
  std::erase_if(live_ranks_, [&](WriteRank rank) { return rank < rows.get_cutoff(); });
}

double RankSample::estimate_min_live_count() const {
  return may_have_expired_ ? estimate_min_count(live_ranks_.size()) : static_cast<double>(stored_count_);
}

// The lower end of Wilson's score interval.
double RankSample::estimate_min_count(size_t sampled_count) const {
  const auto hits = static_cast<double>(sampled_count);
  if (sample_size_ == stored_count_) return hits;
  const auto trials = static_cast<double>(sample_size_);
  constexpr double kSquare = kStandardDeviationCount * kStandardDeviationCount;
  const double radius = kStandardDeviationCount * std::sqrt(hits * (trials - hits) / trials + kSquare / 4);
  return static_cast<double>(stored_count_) * (hits + kSquare / 2 - radius) / (trials + kSquare);
}

WriteRank RankSample::select_cutoff(uint64_t target_count, uint64_t min_count) {
  size_t kept_count = std::min(target_count, stored_count_) * sample_size_ / stored_count_;
  while (kept_count < live_ranks_.size() && estimate_min_count(kept_count) < static_cast<double>(min_count))
    ++kept_count;
  if (kept_count >= live_ranks_.size()) return 0;
  const auto newest_expired = live_ranks_.end() - static_cast<ptrdiff_t>(kept_count) - 1;
  std::ranges::nth_element(live_ranks_, newest_expired);
  return *newest_expired + 1;
}

}  // namespace chainps
