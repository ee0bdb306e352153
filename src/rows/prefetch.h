#pragma once

#include <cstddef>

#include "rows/memory_source.h"

namespace chainps {

/// Starts to load `byte_count` bytes, at least one, into the cache.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, size_t byte_count) {
  const auto* bytes = static_cast<const std::byte*>(address);
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);  // Unaligned bytes can end in one more line.
}

}  // namespace chainps
