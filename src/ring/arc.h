#pragma once

#include <algorithm>
#include <cstdint>

#include "base/hash.h"
#include "base/ids.h"

namespace chainps {

using RingPosition = uint64_t;

/// Maps the ids of one table to their ring positions. It is a bijection.
class PositionFunction {
 public:
  constexpr explicit PositionFunction(TableId table) : offset_(mix_bits(uint64_t{to_underlying(table)} + 1)) {}
  constexpr RingPosition operator()(uint64_t id) const { return mix_bits(id + offset_); }

 private:
  uint64_t offset_;
};

constexpr RingPosition get_ring_position(TableId table, uint64_t id) { return PositionFunction(table)(id); }

/// The range that contains this position, the worker's home range, keeps its record while it is inactive.
constexpr RingPosition get_home_position(WorkerId worker) { return mix_bits(to_underlying(worker)); }

/// The ring positions from `first` to `last`, inclusive. One token is always at the maximum, so no arc wraps.
struct Arc {
  RingPosition first = 0;
  RingPosition last = UINT64_MAX;

  [[nodiscard]] constexpr bool contains(RingPosition position) const { return first <= position && position <= last; }
  [[nodiscard]] constexpr bool contains(const Arc& other) const { return first <= other.first && other.last <= last; }
  [[nodiscard]] constexpr bool overlaps(const Arc& other) const { return first <= other.last && other.first <= last; }
  /// The arcs must overlap.
  [[nodiscard]] constexpr Arc intersect(const Arc& other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }
  /// Returns the fraction of the ring that the arc covers.
  [[nodiscard]] constexpr double get_share() const { return (static_cast<double>(last - first) + 1) * 0x1p-64; }

  auto operator<=>(const Arc&) const = default;
};

}  // namespace chainps
