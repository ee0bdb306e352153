#pragma once

#include <algorithm>
#include <cstdint>

#include "wire/transport.h"

namespace chainps {

/// An exponential backoff. Jitter of up to half the delay keeps the clients that one fault hit from retrying together.
struct Backoff {
  Duration initial_delay;
  Duration max_delay;

  [[nodiscard]] Duration draw_delay(Transport& transport, uint32_t failure_count) const {
    const Duration delay = std::min(initial_delay * (1 << std::min(failure_count, 12U)), max_delay);
    return delay + delay * static_cast<int64_t>(transport.generate_random() % 512) / 1024;
  }
};

}  // namespace chainps
