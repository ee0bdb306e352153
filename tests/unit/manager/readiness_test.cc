#include "launcher/readiness.h"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "etcd/configuration.h"
#include "launcher/port_reservation.h"
#include "os/polling.h"
#include "os/temporary_directory.h"

namespace chainps {
namespace {

/// Waits for a cluster that never serves, and whose only server runs `command` for `duration`.
StatusCode wait_for_fake_server(const std::vector<std::string>& command, Duration duration) {
  const TemporaryDirectory directory("readiness_test");
  const std::array<PortReservation, 2> ports;
  ClusterFile cluster;
  configure_etcd({{ports[0].get_address(), ports[1].get_address()}}, directory.get_path(), cluster);
  const LocalNode server{.role = NodeRole::kServer,
                         .process = spawn_process({command, "/dev/null"}, ProcessLifetime::kEndsWithCaller)};
  const std::jthread killer([&](const std::stop_token& stop_token) {
    sleep_unless_stopped(stop_token, duration);
    send_signal(server.process, SIGKILL);
  });
  try {
    StartMonitor{directory.get_path(), cluster, {server}, [] { return false; }, /*stall_timeout=*/3s}
        .wait_until_serving();
  } catch (const Error& error) {
    return error.get_code();
  }
  return StatusCode::kOk;
}

TEST(ReadinessTest, TimesOutWithoutProgress) {
  EXPECT_EQ(wait_for_fake_server({"/bin/sleep", "1000"}, 1000s), StatusCode::kTimeout);
}

TEST(ReadinessTest, WaitsWhileAServerReadsFiles) {
  EXPECT_EQ(wait_for_fake_server({"/bin/dd", "if=/dev/zero", "of=/dev/null", "bs=1M"}, 5s), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace chainps
