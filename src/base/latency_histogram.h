#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace chainps {

/// Counts durations in fixed buckets. Not synchronized: each thread has its own, and a scrape merges their copies.
struct LatencyHistogram {
  /// Inclusive. They contain the two limits that chainps promises: 50 ms for the p99 of pushes, and 2 s for any call.
  static constexpr auto kUpperBounds =
      std::to_array<Duration>({500us, 1ms, 2ms, 5ms, 10ms, 20ms, 50ms, 100ms, 200ms, 500ms, 1s, 2s, 5s, 10s});
  static constexpr size_t kBucketCount = kUpperBounds.size() + 1;  // The last bucket has no upper bound.

  std::vector<uint64_t> counts = std::vector<uint64_t>(kBucketCount);
  double sum_seconds = 0;

  void record_latency(Duration latency) {
    ++counts[std::ranges::lower_bound(kUpperBounds, latency) - kUpperBounds.begin()];
    sum_seconds += to_seconds(latency);
  }

  /// A decoded histogram may have any number of buckets, and must not be used unless this is true.
  [[nodiscard]] bool is_valid() const { return counts.size() == kBucketCount; }

  LatencyHistogram& operator+=(const LatencyHistogram& other) {
    for (size_t index = 0; index < kBucketCount; ++index) counts[index] += other.counts[index];
    sum_seconds += other.sum_seconds;
    return *this;
  }
};

}  // namespace chainps
