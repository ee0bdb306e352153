#include "net/close_on_fork.h"

#include <pthread.h>
#include <unistd.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include <mutex>

namespace chainps {
namespace {

/// fork() holds the mutex, so the child's set matches its descriptor table.
struct Registry {
  std::mutex mutex;
  boost::unordered_flat_set<int> descriptors;
};

// Never destroyed, because threads may close sockets during exit.
Registry* const registry = [] {
  const auto close_in_child = [] {
    for (const int descriptor : registry->descriptors) close(descriptor);
    registry->descriptors.clear();
    registry->mutex.unlock();
  };
  pthread_atfork([] { registry->mutex.lock(); }, [] { registry->mutex.unlock(); }, close_in_child);
  return new Registry;
}();

}  // namespace

int open_close_on_fork_descriptor(const std::function<int()>& create_descriptor) {
  const std::scoped_lock lock(registry->mutex);
  const int descriptor = create_descriptor();
  if (descriptor >= 0) registry->descriptors.insert(descriptor);
  return descriptor;
}

void release_close_on_fork_descriptor(int descriptor) {
  const std::scoped_lock lock(registry->mutex);
  if (registry->descriptors.erase(descriptor) > 0) close(descriptor);
}

}  // namespace chainps
