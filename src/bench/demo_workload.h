#pragma once

#include <cstddef>

#include "bench/workload.h"

namespace chainps::bench {

/// Returns a 15 s run through a server crash, with the standard workload's messages, that `core_count` cores sustain.
Workload make_demo_workload(size_t core_count, size_t memory_bytes);

}  // namespace chainps::bench
