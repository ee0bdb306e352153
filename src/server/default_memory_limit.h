#pragma once

#include <unistd.h>

#include <cstddef>

namespace chainps {

/// The memory that the rows of one machine may use by default: 80% of its physical memory.
inline size_t get_default_memory_limit() {
  return static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)) / 5 * 4;
}

}  // namespace chainps
