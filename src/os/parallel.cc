#include "os/parallel.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "os/resources.h"

namespace chainps {

void run_in_parallel(size_t max_thread_count, const std::function<void(size_t, size_t)>& task) {
  const size_t thread_count = std::min(max_thread_count, list_allowed_cpus().size());
  std::vector<std::future<void>> results(thread_count);
  for (size_t index = 0; index < thread_count; ++index)
    results[index] = std::async(std::launch::async, task, index, thread_count);
  for (std::future<void>& result : results) result.get();
}

void distribute_indexes(size_t index_count, size_t max_thread_count,
                        const std::function<void(const IndexSource&)>& task) {
  std::atomic<size_t> next_index = 0;
  run_in_parallel(max_thread_count, [&](size_t /*thread_index*/, size_t /*thread_count*/) {
    try {
      task([&] {
        const size_t index = next_index++;
        return index < index_count ? std::optional(index) : std::nullopt;
      });
    } catch (...) {
      next_index = index_count;
      throw;
    }
  });
}

}  // namespace chainps
