#include "os/parallel.h"

#include <algorithm>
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

}  // namespace chainps
