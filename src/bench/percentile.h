#pragma once

#include <algorithm>
#include <cmath>
#include <span>

namespace chainps::bench {

/// Returns the nearest-rank percentile, and 0 for no values. Reorders `values`. Requires 0 < percent <= 100.
inline float select_percentile(std::span<float> values, double percent) {
  if (values.empty()) return 0;
  const auto rank = static_cast<ptrdiff_t>(std::ceil(percent * static_cast<double>(values.size()) / 100 - 1e-9));
  std::ranges::nth_element(values, values.begin() + rank - 1);
  return values[rank - 1];
}

}  // namespace chainps::bench
