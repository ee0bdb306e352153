#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"

namespace chainps {

/// Separates the maps that the store may have lost from those that follow them. See membership/store/map_recovery.h.
struct MapFence {
  MapVersion min_version{};  // A server that has accepted the fence adopts no older map.
  uint64_t token = 0;        // Random, because a store that is rolled back twice may repeat a `min_version`.

  auto operator<=>(const MapFence&) const = default;
};

/// What one server thread will not forget. With disk durability, that includes its successors on the data directory.
struct MapPromise {
  MapFence fence;
  MapVersion map_version{};

  bool operator==(const MapPromise&) const = default;
};

}  // namespace chainps
