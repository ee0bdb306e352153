#pragma once

#include <cstdint>

#include "base/time.h"

namespace chainps {

struct CapacityOptions {
  uint64_t disk_limit_bytes = 0;  // 0: the server's share of the free space.
  Duration grace_period{};        // Between SIGTERM and SIGKILL. 0: unlimited.
  /// False lifts the disk's bound on the memory limit, but makes every stop a crash. It suits a model that checkpoints
  /// protect, or a benchmark, on a disk that is too small for it. See journal/one-capacity.md.
  bool saves_replicas = true;
};

}  // namespace chainps
