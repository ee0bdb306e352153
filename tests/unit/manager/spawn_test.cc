#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "etcd/connection.h"
#include "launcher/port_reservation.h"
#include "os/process.h"

namespace chainps {
namespace {

// A manager does both at once. ThreadSanitizer reports a race if the child calls a function that it intercepts.
TEST(SpawnProcess, TouchesNoDescriptorOfItsParent) {
  const PortReservation closed_port;
  std::atomic<bool> is_done = false;
  const std::jthread connector([&] {
    EtcdConnection connection({}, "http://" + closed_port.get_address());
    // Relaxed, so that the flag orders nothing between the threads.
    while (!is_done.load(std::memory_order_relaxed)) {
      EXPECT_THROW(connection.post_request("/v3/kv/range", {}, 1s), Error);
    }
  });
  for (int count = 0; count < 500; ++count) {
    EXPECT_NO_THROW(wait_for_exit(spawn_process({{"/bin/true"}}, ProcessLifetime::kEndsWithCaller)));
  }
  is_done = true;
}

}  // namespace
}  // namespace chainps
