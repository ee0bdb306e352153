#include <sys/resource.h>

#include "catch_error.h"
#include "network_fixture.h"
#include "os/resources.h"

namespace chainps {
namespace {

using ListenerTest = NetworkTest;

TEST_F(ListenerTest, DispatchesByThreadIndex) {
  RecordingHandler second_server;
  Listener two_threads("127.0.0.1:0", credentials);
  two_threads.start({{&loop, &server}, {&loop, &second_server}});
  loop.open_connection({two_threads.get_address(), 1}, client);
  run_until([&] { return !second_server.connections.empty(); });

  loop.open_connection({two_threads.get_address(), 2}, client);
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
  EXPECT_TRUE(server.connections.empty());
}

TEST_F(ListenerTest, SeveralAcceptorsDispatchEachConnectionOfABurstOnce) {
  constexpr size_t kConnectionsPerTarget = 50;
  std::array<RecordingHandler, 4> handlers;
  std::vector<Listener::Target> targets;
  Listener four_threads("127.0.0.1:0", {credentials.secret, Encryption::kAlways});
  for (uint32_t index = 0; index < handlers.size(); ++index) {
    targets.push_back({&loop, &handlers[index]});
    for (size_t count = 0; count < kConnectionsPerTarget; ++count) {
      loop.send_frame(loop.open_connection({four_threads.get_address(), index}, client), make_frame(16, index));
    }
  }
  four_threads.start(targets);

  for (size_t index = 0; index < handlers.size(); ++index) {
    run_until([&] { return handlers[index].frames.size() == kConnectionsPerTarget; });
    for (const Buffer& frame : handlers[index].frames)
      EXPECT_EQ(view_as_text(frame), view_as_text(make_frame(16, index)));
  }
  EXPECT_TRUE(client.close_reasons.empty());
}

TEST_F(ListenerTest, QueuedHandshakesOfWorkersCompleteAndABroadcastReachesThemAll) {
  constexpr size_t kWorkerCount = 300;  // More than one flush of a server writes to.
  const Endpoint endpoint = start_listener({credentials.secret, Encryption::kAlways});
  EventLoop worker_loop({.secret = credentials.secret, .is_worker = true});
  RecordingHandler workers;
  for (size_t count = 0; count < kWorkerCount; ++count) worker_loop.open_connection(endpoint, workers);
  const auto run_both_until = [&](const auto& list) {
    run_until([&] {
      worker_loop.run_iteration(0s);
      return list.size() == kWorkerCount;
    });
  };
  run_both_until(server.connections);
  for (const ConnectionId connection : server.connections) loop.send_frame(connection, make_frame(16));
  run_both_until(workers.frames);
  EXPECT_TRUE(workers.close_reasons.empty());
}

TEST_F(ListenerTest, HostNameReachesAnIpv4Listener) {
  const Endpoint endpoint{fmt::format("localhost:{}", HostPort::parse(start_listener(credentials).address).port)};
  connect_and_wait(endpoint);
  listener.reset();
  loop.open_connection(endpoint, client);
  EXPECT_EQ(wait_for_close(client), CloseReason::kRefused);
}

TEST_F(ListenerTest, ListensOnIpv6) {
  if (!catch_error([] { Socket::listen_on({"::1", 0}); }).empty()) GTEST_SKIP() << "this machine has no IPv6";
  const Endpoint endpoint = start_listener(credentials, "[::1]:0");
  EXPECT_TRUE(endpoint.address.starts_with("[::1]:"));
  connect_and_wait(endpoint);
}

TEST_F(ListenerTest, OccupiedPortIsAnErrorThatNamesIt) {
  const std::string address = start_listener(credentials).address;
  EXPECT_EQ(catch_error([&] { Listener(address, credentials); }),
            fmt::format("cannot listen on {}: Address already in use", address));
}

TEST_F(ListenerTest, InvalidAddressIsRejected) {
  for (const std::string address : {"", "80", "localhost:", ":80", "::1:80", "localhost:65536", "localhost:1x"}) {
    EXPECT_TRUE(catch_error([&] { HostPort::parse(address); }).starts_with("address '" + address + "' must be"));
  }
  loop.open_connection({"localhost"}, client);
  EXPECT_TRUE(client.close_reasons.empty());
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
}

TEST_F(ListenerTest, WorkersLeaveDescriptorsForOtherPeers) {
  const Endpoint endpoint = start_listener(credentials);
  EventLoop worker_loop({.secret = credentials.secret, .is_worker = true});
  RecordingHandler worker;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 128;
  setrlimit(RLIMIT_NOFILE, &limit);

  for (size_t count = 1; worker.close_reasons.empty(); ++count) {
    worker_loop.open_connection(endpoint, worker);
    run_until([&] {
      worker_loop.run_iteration(0s);
      return !worker.close_reasons.empty() || server.connections.size() == count;
    });
  }
  wait_for_log("the peer has no file descriptors for more workers");
  EXPECT_GT(std::exchange(server.connections, {}).size(), 20);
  for (int count = 0; count < 20; ++count) connect_and_wait(endpoint);
  raise_descriptor_limit();
}

TEST_F(ListenerTest, IdleConnectionsWithoutTheSecretKeepNoWorkerOut) {
  raise_descriptor_limit();
  const Endpoint endpoint = start_listener(credentials);
  EventLoop worker_loop({.secret = credentials.secret, .is_worker = true});
  RecordingHandler worker;
  std::vector<Socket> idle_sockets;
  for (const size_t idle_count : {3500, 4500}) {  // Most of the slots, and more than all.
    while (idle_sockets.size() < idle_count) idle_sockets.push_back(connect_raw_socket(endpoint));
    const size_t expected_count = server.connections.size() + 1;
    worker_loop.open_connection(endpoint, worker);
    run_until([&] {
      worker_loop.run_iteration(0s);
      return !worker.close_reasons.empty() || server.connections.size() == expected_count;
    });
    EXPECT_TRUE(worker.close_reasons.empty()) << idle_count;
  }
}

TEST_F(ListenerTest, RecoversFromDescriptorExhaustion) {
  Listener delayed("127.0.0.1:0", credentials);
  const Endpoint endpoint{delayed.get_address()};
  const Socket waiting_socket = connect_raw_socket(endpoint);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 0;
  setrlimit(RLIMIT_NOFILE, &limit);

  delayed.start({{&loop, &server}});
  wait_for_log("cannot accept connections on " + endpoint.address + ": Too many open files");
  loop.open_connection(endpoint, client);
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);

  raise_descriptor_limit();
  connect_and_wait(endpoint);
}

}  // namespace
}  // namespace chainps
