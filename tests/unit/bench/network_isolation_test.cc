#include "bench/network_isolation.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>

#include "base/time.h"
#include "os/file.h"

namespace chainps::bench {
namespace {

bool wait_for_input(const FileDescriptor& socket, Duration timeout) {
  pollfd request{.fd = socket.get(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
}

TEST(NetworkIsolation, DelaysDataAndNewConnectionsUntilItEnds) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  ASSERT_EQ(listen(listener.get(), 4), 0);

  // Once its log file is not empty, the child writes, connects again, and echoes a line. It logs what it receives.
  const std::string log_file = fmt::format("{}isolation-{}.log", testing::TempDir(), getpid());
  const std::string script = R"(exec 3<>"$0"; until [ -s "$1" ]; do read -t 0.01 -u 3; done
                                echo a >&3; read -t 0.2 -u 3 && echo leaked; exec 4<>"$0"; read -u 3; echo b >&4; read -u 3)";
  const ProcessId child = spawn_process(
      {{"/bin/bash", "-c", script, fmt::format("/dev/tcp/127.0.0.1/{}", ntohs(address.sin_port)), log_file}, log_file},
      ProcessLifetime::kEndsWithCaller);
  const FileDescriptor first(accept(listener.get(), nullptr, nullptr));
  {
    const NetworkIsolation isolation(child);
    ASSERT_EQ(write(first.get(), "x\n", 2), 2);
    std::filesystem::resize_file(log_file, 1);
    EXPECT_FALSE(wait_for_input(first, 700ms));
    EXPECT_FALSE(wait_for_input(listener, 0ms));
    EXPECT_EQ(std::filesystem::file_size(log_file), 1);
  }
  EXPECT_TRUE(wait_for_input(first, 10s));
  ASSERT_TRUE(wait_for_input(listener, 10s));
  EXPECT_TRUE(wait_for_input(FileDescriptor(accept(listener.get(), nullptr, nullptr)), 10s));
  EXPECT_TRUE(is_running(child));
  send_signal(child, SIGKILL);
  std::filesystem::remove(log_file);
}

}  // namespace
}  // namespace chainps::bench
