#include <netinet/tcp.h>

#include "network_fixture.h"

namespace chainps {
namespace {

class RetransmissionTimeoutTest : public NetworkTest {
 protected:
  static constexpr int kMinTimeoutOption = 45;  // TCP_RTO_MIN_US

  void SetUp() override {
    Socket::set_long_initial_timeouts(false);
    listening_ = Socket::listen_on({"127.0.0.1", 0});
    if (get_min_timeout(listening_) == 0ms) GTEST_SKIP() << "the kernel lacks TCP_RTO_MIN_US";
  }
  void TearDown() override { Socket::set_long_initial_timeouts(false); }

  static Duration get_min_timeout(const Socket& socket) {
    int microseconds = 0;
    socklen_t size = sizeof(microseconds);
    getsockopt(socket.get_descriptor(), IPPROTO_TCP, kMinTimeoutOption, &microseconds, &size);
    return microseconds * 1us;
  }

  static Duration get_timeout(const Socket& socket) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    EXPECT_EQ(getsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    return info.tcpi_rto * 1us;
  }

  void connect_sockets(uint32_t timeout_factor) {
    EXPECT_FALSE(listening_.accept_connection().is_open());
    sockets_[0] = connect_raw_socket({listening_.get_local_address().to_string()});
    run_until([&] { return (sockets_[1] = listening_.accept_connection()).is_open(); });
    for (Socket& socket : sockets_) socket.set_timeout_factor(timeout_factor);
  }

  void exchange_frames() {
    for (size_t index = 0; index < sockets_.size(); ++index) {
      SendQueue queue;
      queue.append_buffer(make_frame(8));
      sockets_[index].send_queued(queue);
      std::array<std::byte, 8> bytes{};
      run_until([&] { return sockets_[1 - index].receive_bytes({.second = bytes}) > 0; });
    }
  }

  Socket listening_;
  std::array<Socket, 2> sockets_;
};

TEST_F(RetransmissionTimeoutTest, LargeClusterWithManyClientsKeepsTheLongTimeoutAtBothEnds) {
  loop.set_server_count(256);
  connect_sockets(5);
  for (int count = 0; count < 20; ++count) exchange_frames();
  for (const Socket& socket : sockets_) EXPECT_GT(get_timeout(socket), 190ms);
}

TEST_F(RetransmissionTimeoutTest, LargeClusterWithFewClientsReachesTheShortTimeout) {
  loop.set_server_count(256);
  connect_sockets(1);
  run_until([&] {
    exchange_frames();
    return std::ranges::all_of(sockets_, [](const Socket& socket) { return get_timeout(socket) < 80ms; });
  });
}

TEST_F(RetransmissionTimeoutTest, MinimumStaysWithinThePresentTimeoutSoThatThisCanGrow) {
  loop.set_server_count(64);
  connect_sockets(5);
  EXPECT_EQ(get_min_timeout(listening_), 40ms);
  for (const Socket& socket : sockets_) EXPECT_LE(get_min_timeout(socket), get_timeout(socket));
}

}  // namespace
}  // namespace chainps
