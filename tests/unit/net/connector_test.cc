#include <sys/socket.h>

#include <filesystem>
#include <set>

#include "network_fixture.h"

namespace chainps {
namespace {

using ConnectorTest = NetworkTest;

/// Returns a unique name for each socket of this process.
std::set<std::string> list_open_sockets() {
  std::set<std::string> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (entry.is_socket()) sockets.insert(std::filesystem::read_symlink(entry));
  }
  return sockets;
}

TEST_F(ConnectorTest, RepeatsAnUnansweredSynOnNewSockets) {
  // Linux drops a SYN while the accept queue is full.
  const Socket acceptor = Socket::listen_on({"127.0.0.1", 0});
  ASSERT_EQ(listen(acceptor.get_descriptor(), 0), 0);
  const Endpoint endpoint{acceptor.get_local_address().to_string()};
  const Socket queued_socket = connect_raw_socket(endpoint);

  std::set<std::string> sockets = list_open_sockets();
  const size_t initial_socket_count = sockets.size();
  loop.open_connection(endpoint, client);
  run_until([&] {
    sockets.merge(list_open_sockets());
    return !client.close_reasons.empty();
  });
  // One every 200 ms until the timeout of 5 s, or fewer if this thread is delayed.
  EXPECT_GE(sockets.size() - initial_socket_count, 10);
  EXPECT_LE(sockets.size() - initial_socket_count, 25);
  EXPECT_EQ(client.close_reasons, std::vector{CloseReason::kBroken});
}

TEST_F(ConnectorTest, AWorkerOpensManyConnectionsAFewAtATime) {
  constexpr size_t kConnectionCount = 100;
  const Endpoint endpoint = start_listener(credentials);
  EventLoop worker_loop({.secret = credentials.secret, .is_worker = true});
  const size_t initial_socket_count = list_open_sockets().size();
  for (size_t index = 0; index < kConnectionCount; ++index) worker_loop.open_connection(endpoint, client);
  worker_loop.run_iteration({});
  worker_loop.run_iteration({});
  // This process has both ends of each connection.
  EXPECT_LE(list_open_sockets().size() - initial_socket_count, 2 * HandshakeWindow::kSlotCount);

  run_until([&] {
    worker_loop.run_iteration({});
    return client.connections.size() == kConnectionCount;
  });
  EXPECT_TRUE(client.close_reasons.empty());
}

}  // namespace
}  // namespace chainps
