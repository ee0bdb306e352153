#include "net/fork_blocker.h"

#include <pthread.h>

#include <atomic>
#include <thread>

namespace chainps {
namespace {

constexpr int kForkInProgress = -1;
/// Not a std::shared_mutex, which only the thread that locked it may unlock: the child's thread has another id.
std::atomic<int> fork_blocker_count = 0;

void begin_fork() {
  for (int count = 0; !fork_blocker_count.compare_exchange_weak(count, kForkInProgress); count = 0) {
    std::this_thread::yield();
  }
}

void end_fork() { fork_blocker_count = 0; }

[[gnu::constructor]] void install_blocker_fork_handlers() { pthread_atfork(begin_fork, end_fork, end_fork); }

}  // namespace

ForkBlocker::ForkBlocker() {
  for (int count = fork_blocker_count;; count = fork_blocker_count) {
    if (count != kForkInProgress && fork_blocker_count.compare_exchange_weak(count, count + 1)) return;
    if (count == kForkInProgress) std::this_thread::yield();
  }
}

ForkBlocker::~ForkBlocker() { --fork_blocker_count; }

}  // namespace chainps
