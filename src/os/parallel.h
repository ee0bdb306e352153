#pragma once

#include <cstddef>
#include <functional>
#include <vector>

namespace chainps {

/// Calls `task(thread_index, thread_count)` on one thread per core, but at most `max_thread_count`, and rethrows an
/// exception once all have returned.
void run_in_parallel(size_t max_thread_count, const std::function<void(size_t, size_t)>& task);

}  // namespace chainps
