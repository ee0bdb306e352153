#include <poll.h>
#include <sys/socket.h>

#include <filesystem>
#include <set>

#include "net/connector.h"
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
  pollfd accept_queue{.fd = acceptor.get_descriptor(), .events = POLLIN};
  run_until([&] { return poll(&accept_queue, 1, 0) == 1; });

  // The test supplies the time, so a delay of this thread cannot change the number of sockets.
  Poller poller;
  Connector connector(
      credentials, poller, std::make_shared<TaskQueue>(poller),
      {.handle_failure = [&](ConnectionId id, CloseReason reason) { client.handle_close(id, reason); }});
  connector.get_names().resolve_addresses({&endpoint.address, 1});
  std::set<std::string> sockets = list_open_sockets();
  const size_t initial_socket_count = sockets.size();
  connector.add_attempt(ConnectionId{1}, endpoint);
  const TimePoint start_time = TimePoint::clock::now();
  for (Duration elapsed{}; elapsed < 5s; elapsed += 50ms) {
    connector.run_due_attempts(start_time + elapsed);
    sockets.merge(list_open_sockets());
    ASSERT_EQ(sockets.size() - initial_socket_count, 1 + elapsed / 200ms);
    ASSERT_TRUE(client.close_reasons.empty());
    ASSERT_LE(connector.get_next_deadline(), start_time + elapsed + 200ms);
  }
  connector.run_due_attempts(start_time + 5s);
  EXPECT_EQ(client.close_reasons, std::vector{CloseReason::kBroken});

  // An event loop runs the connector until the same timeout.
  client.close_reasons.clear();
  loop.open_connection(endpoint, client);
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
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
