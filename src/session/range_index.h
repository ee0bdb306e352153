#pragma once

#include <cstdint>
#include <vector>

#include "ring/cluster_map.h"

namespace chainps {

/// The arcs of one cluster map, with constant-time lookup. Immutable, so any thread may divide rows with it.
class RangeIndex {
 public:
  explicit RangeIndex(const ClusterMap& map);

  [[nodiscard]] size_t get_range_count() const { return arcs_.size(); }
  [[nodiscard]] uint32_t get_active_version() const { return active_version_; }
  [[nodiscard]] const Arc& get_arc(size_t range_index) const { return arcs_[range_index]; }

  [[nodiscard]] uint32_t find_range_index(RingPosition position) const {
    uint32_t range_index = bucket_starts_[position >> bucket_shift_];
    while (arcs_[range_index].last < position) ++range_index;
    return range_index;
  }

 private:
  uint32_t active_version_;
  std::vector<Arc> arcs_;
  int bucket_shift_;
  std::vector<uint32_t> bucket_starts_;  // The index of the range that contains each bucket's first position.
};

}  // namespace chainps
