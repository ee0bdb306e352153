#include "session/range_index.h"

#include <bit>

namespace chainps {

RangeIndex::RangeIndex(const ClusterMap& map) : active_version_(map.active_version) {
  // With at least 8 buckets per range, most lookups need no step.
  const int bucket_bits = std::bit_width(map.ranges.size()) + 3;
  bucket_shift_ = 64 - bucket_bits;
  for (const RangeConfig& range : map.ranges) {
    bucket_starts_.resize((range.arc.last >> bucket_shift_) + 1, arcs_.size());
    arcs_.push_back(range.arc);
  }
}

}  // namespace chainps
