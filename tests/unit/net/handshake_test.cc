#include <netinet/tcp.h>

#include "network_fixture.h"

namespace chainps {
namespace {

constexpr size_t kVersionOffset = 8;
constexpr size_t kMinVersionOffset = 12;
constexpr size_t kEncryptionOffset = 16;

/// Relays one connection, records it, and can corrupt one byte that the connector sends.
struct Proxy {
  void relay_bytes() {
    if (!front.is_open()) front = listening.accept_connection();
    if (!front.is_open()) return;
    relay_direction(front, back, upstream_bytes, corrupt_offset);
    relay_direction(back, front, downstream_bytes, SIZE_MAX);
  }

  static void relay_direction(const Socket& source, const Socket& target, std::string& history, size_t corrupt_offset) {
    std::array<char, 4096> chunk{};
    const ssize_t size = recv(source.get_descriptor(), chunk.data(), chunk.size(), 0);
    if (size <= 0) return;
    const size_t offset = history.size();
    history.append(chunk.data(), size);
    if (corrupt_offset >= offset && corrupt_offset < history.size()) history[corrupt_offset] ^= 2;
    send(target.get_descriptor(), &history[offset], size, MSG_NOSIGNAL);
  }

  Socket listening = Socket::listen_on({"127.0.0.1", 0});
  Socket front;
  Socket back;
  size_t corrupt_offset = SIZE_MAX;
  std::string upstream_bytes;
  std::string downstream_bytes;
};

class HandshakeTest : public NetworkTest {
 protected:
  ConnectionId connect_through_proxy(Encryption listener_encryption) {
    proxy.back = connect_raw_socket(start_listener({credentials.secret, listener_encryption}));
    relay_timer.fire_within(0ms);
    const ConnectionId connection = loop.open_connection({proxy.listening.get_local_address().to_string()}, client);
    loop.send_frame(connection, frame);
    return connection;
  }

  /// Runs both ends of a direct loopback connection.
  bool negotiates_tls(Encryption connector_encryption, Encryption acceptor_encryption) {
    Socket socket = connect_raw_socket({proxy.listening.get_local_address().to_string()});
    Handshake connector(std::move(socket), ConnectionRole::kConnector, {credentials.secret, connector_encryption});
    run_until([&] { return (proxy.front = proxy.listening.accept_connection()).is_open(); });
    Handshake acceptor(std::move(proxy.front), ConnectionRole::kAcceptor, {credentials.secret, acceptor_encryption});
    std::vector<Handshake*> unfinished = {&connector, &acceptor};
    run_until([&] {
      std::erase_if(unfinished, std::mem_fn(&Handshake::advance));
      return unfinished.empty();
    });
    return connector.get_channel().tls != nullptr;
  }

  Buffer frame = make_frame(64, 7);
  Proxy proxy;
  Timer relay_timer{loop, [this] {
                      proxy.relay_bytes();
                      relay_timer.fire_within(100us);
                    }};
};

TEST_F(HandshakeTest, LoopbackIsEncryptedOnlyIfEitherEndRequiresIt) {
  using enum Encryption;
  for (const Encryption connector : {kRemote, kAlways, kNever}) {
    for (const Encryption acceptor : {kRemote, kAlways, kNever}) {
      EXPECT_EQ(negotiates_tls(connector, acceptor), connector == kAlways || acceptor == kAlways);
    }
  }
}

TEST_F(HandshakeTest, ProxiedConnectionIsEncryptedByDefault) {
  connect_through_proxy(Encryption::kNever);
  run_until([&] { return !server.frames.empty(); });
  EXPECT_EQ(view_as_text(server.frames[0]), view_as_text(frame));
  EXPECT_EQ(proxy.upstream_bytes.find(view_as_text(frame)), std::string::npos);
}

TEST_F(HandshakeTest, AlteredEncryptionSettingFailsAuthentication) {
  proxy.corrupt_offset = kEncryptionOffset;  // Turns kRemote into kNever.
  connect_through_proxy(Encryption::kNever);
  EXPECT_EQ(wait_for_close(client), CloseReason::kUnauthenticated);
  EXPECT_TRUE(server.connections.empty());
}

TEST_F(HandshakeTest, CorruptTlsRecordBreaksTheConnection) {
  const ConnectionId connection = connect_through_proxy(Encryption::kRemote);
  run_until([&] { return !server.frames.empty(); });
  proxy.corrupt_offset = proxy.upstream_bytes.size() + 32;
  loop.send_frame(connection, frame);
  EXPECT_EQ(wait_for_close(server), CloseReason::kBroken);
  EXPECT_EQ(server.frames.size(), 1);
}

TEST_F(HandshakeTest, RecordedHandshakeIsRefused) {
  connect_through_proxy(Encryption::kRemote);
  run_until([&] { return !server.frames.empty(); });
  const Socket socket = connect_raw_socket({proxy.back.get_peer_address().to_string()});
  send(socket.get_descriptor(), proxy.upstream_bytes.data(), proxy.upstream_bytes.size(), MSG_NOSIGNAL);
  wait_for_log("different cluster secret");
  EXPECT_EQ(server.connections.size(), 1);
}

TEST_F(HandshakeTest, WrongSecretReachesNoHandler) {
  loop.send_frame(loop.open_connection(start_listener({generate_secret()}), client), frame);
  EXPECT_EQ(wait_for_close(client), CloseReason::kUnauthenticated);
  listener.reset();
  loop.run_iteration(0ms);
  EXPECT_TRUE(client.connections.empty());
  EXPECT_TRUE(server.connections.empty());
}

TEST_F(HandshakeTest, ConnectionOpensOnlyToTheExpectedServer) {
  Endpoint endpoint = start_listener(credentials);
  endpoint.server = ServerId{0xb};
  loop.send_frame(loop.open_connection(endpoint, client), frame);
  EXPECT_EQ(wait_for_close(client), CloseReason::kWrongServer);
  wait_for_log("meant for server id 000000000000000b, but reached server id 000000000000000a");

  endpoint.server = kServerId;
  connect_and_wait(endpoint);
  listener.reset();
  loop.run_iteration(0ms);
  EXPECT_EQ(server.connections.size(), 1);
  EXPECT_TRUE(server.frames.empty());
}

TEST_F(HandshakeTest, ConnectionHasTheNegotiatedVersionWhileItIsOpen) {
  const ConnectionId connection = connect_through_proxy(Encryption::kRemote);
  EXPECT_EQ(loop.get_protocol_version(connection), 0);
  run_until([&] { return !client.connections.empty(); });
  EXPECT_EQ(loop.get_protocol_version(connection), kProtocolVersion);
}

TEST_F(HandshakeTest, PeerOfRelease3IsRefused) {
  const Socket socket = connect_raw_socket(start_listener(credentials));
  const std::array<char, 96> hello = {'c', 'h', 'a', 'i', 'n', 'p', 's', '\0', 3};
  send(socket.get_descriptor(), hello.data(), hello.size(), MSG_NOSIGNAL);
  wait_for_log(fmt::format("the peer has protocol version 3, expected {} or later", kMinProtocolVersion));
  EXPECT_TRUE(server.connections.empty());
}

TEST_F(HandshakeTest, PeerThatRequiresALaterVersionIsRefused) {
  proxy.corrupt_offset = kMinVersionOffset + 1;
  connect_through_proxy(Encryption::kRemote);
  wait_for_log(fmt::format("the peer requires protocol version {}, but this chainps has {}",
                           kMinProtocolVersion + 0x200, kProtocolVersion));
  EXPECT_TRUE(server.connections.empty());
}

TEST_F(HandshakeTest, AlteredVersionFailsAuthentication) {
  proxy.corrupt_offset = kVersionOffset + 1;
  connect_through_proxy(Encryption::kRemote);
  EXPECT_EQ(wait_for_close(client), CloseReason::kUnauthenticated);
  EXPECT_TRUE(server.connections.empty());
}

TEST_F(HandshakeTest, ConnectorDoesNotWaitForTheHelloOfTheAcceptor) {
  // With this option Linux discards the connector's first ACK, as a lossy network might.
  const int deferral_s = 3600;
  ASSERT_EQ(
      setsockopt(proxy.listening.get_descriptor(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &deferral_s, sizeof(deferral_s)), 0);
  connect_through_proxy(Encryption::kRemote);
  run_until([&] { return !server.frames.empty() || !client.close_reasons.empty(); });
  EXPECT_EQ(server.frames.size(), 1);
}

TEST_F(HandshakeTest, OtherProtocolIsMalformed) {
  loop.open_connection({proxy.listening.get_local_address().to_string()}, client);
  run_until([&] { return (proxy.front = proxy.listening.accept_connection()).is_open(); });
  const std::string_view response = "HTTP/1.1 400 Bad Request\r\n";
  send(proxy.front.get_descriptor(), response.data(), response.size(), MSG_NOSIGNAL);
  EXPECT_EQ(wait_for_close(client), CloseReason::kMalformed);
}

TEST_F(HandshakeTest, FinDuringTheHandshakeIsNotOrderly) {
  loop.open_connection({proxy.listening.get_local_address().to_string()}, client);
  run_until([&] { return (proxy.front = proxy.listening.accept_connection()).is_open(); });
  proxy.front.close_orderly();
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
}

TEST_F(HandshakeTest, BothEndsTimeOutASilentPeer) {
  const Socket silent_connector = connect_raw_socket(start_listener(credentials));
  loop.open_connection({proxy.listening.get_local_address().to_string()}, client);
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
  run_until([&] { return silent_connector.get_peer_address().port == 0; });
}

}  // namespace
}  // namespace chainps
