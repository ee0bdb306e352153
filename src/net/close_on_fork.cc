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

Registry& get_registry() {
  static Registry& registry = *new Registry;  // Never destroyed, because threads may close sockets during exit.
  return registry;
}

void close_descriptors_in_child() {
  Registry& registry = get_registry();
  for (const int descriptor : registry.descriptors) close(descriptor);
  registry.descriptors.clear();
  registry.mutex.unlock();
}

[[gnu::constructor]] void install_fork_handlers() {
  pthread_atfork([] { get_registry().mutex.lock(); }, [] { get_registry().mutex.unlock(); },
                 close_descriptors_in_child);
}

}  // namespace

int open_close_on_fork_descriptor(const std::function<int()>& create_descriptor) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const int descriptor = create_descriptor();
  if (descriptor >= 0) registry.descriptors.insert(descriptor);
  return descriptor;
}

void release_close_on_fork_descriptor(int descriptor) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  if (registry.descriptors.erase(descriptor) > 0) close(descriptor);
}

}  // namespace chainps
