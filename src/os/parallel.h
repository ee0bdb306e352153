#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

namespace chainps {

/// Calls `task(thread_index, thread_count)` on one thread per core, but at most `max_thread_count`, and rethrows an
/// exception once all have returned.
void run_in_parallel(size_t max_thread_count, const std::function<void(size_t, size_t)>& task);

/// Returns each index once, and then nullopt.
using IndexSource = std::function<std::optional<size_t>()>;
/// Likewise calls `task(take_index)`, with the indexes below `index_count`. After an exception it hands out no more.
void distribute_indexes(size_t index_count, size_t max_thread_count,
                        const std::function<void(const IndexSource& take_index)>& task);

}  // namespace chainps
