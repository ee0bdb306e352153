#pragma once

#include <gtest/gtest.h>

#include <mutex>
#include <numeric>
#include <optional>
#include <vector>

#include "base/log.h"
#include "net/listener.h"

namespace chainps {

struct RecordingHandler : ConnectionHandler {
  void handle_open(ConnectionId connection) override { connections.push_back(connection); }
  void handle_frame(ConnectionId /*connection*/, Buffer frame) override { frames.push_back(std::move(frame)); }
  void handle_close(ConnectionId /*connection*/, CloseReason reason) override { close_reasons.push_back(reason); }
  [[nodiscard]] size_t get_partial_request_limit() const override { return partial_request_limit; }
  void handle_dropped_request(ConnectionId /*connection*/, const Buffer& header) override { frames.push_back(header); }

  size_t partial_request_limit = SIZE_MAX;
  std::vector<ConnectionId> connections;
  std::vector<Buffer> frames;
  std::vector<CloseReason> close_reasons;
};

/// Returns a frame in which every word depends on `seed` and on its offset.
inline Buffer make_frame(size_t size, uint64_t seed = 0) {
  Buffer frame = allocate_frame(FrameType::kRequest, size);
  auto* words = reinterpret_cast<uint64_t*>(frame.data());
  std::iota(words + 1, reinterpret_cast<uint64_t*>(frame.data() + frame.size()), seed << 32);
  return frame;
}

inline std::string_view view_as_text(const Buffer& buffer) {
  return {reinterpret_cast<const char*>(buffer.data()), buffer.size()};
}

/// One loop, run by the test's thread, holds both ends of each connection.
class NetworkTest : public testing::Test {
 protected:
  static constexpr ServerId kServerId{0xa};

  NetworkTest() {
    log_text.clear();
    set_log_sink([](std::string_view message) {
      const std::scoped_lock lock(log_mutex);
      log_text += message;
    });
  }

  Endpoint start_listener(const Credentials& listener_credentials, std::string_view address = "127.0.0.1:0") {
    listener.emplace(address, listener_credentials).start({{&loop, &server}}, kServerId);
    return {listener->get_address()};
  }

  ConnectionId connect_and_wait(const Endpoint& endpoint) {
    const size_t expected_count = client.connections.size() + 1;
    const ConnectionId connection = loop.open_connection(endpoint, client);
    run_until(
        [&] { return client.connections.size() == expected_count && server.connections.size() == expected_count; });
    return connection;
  }

  void run_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = loop.get_time() + 60s; !condition(); loop.run_iteration(1ms)) {
      if (loop.get_time() > deadline) throw std::runtime_error("timed out waiting for a condition");
    }
  }

  CloseReason wait_for_close(RecordingHandler& handler) {
    run_until([&] { return !handler.close_reasons.empty(); });
    return std::exchange(handler.close_reasons, {}).front();
  }

  void wait_for_log(std::string_view text) {
    run_until([&] {
      const std::scoped_lock lock(log_mutex);
      return log_text.find(text) != std::string::npos;
    });
  }

  /// Connects without a handshake.
  Socket connect_raw_socket(const Endpoint& endpoint) {
    Socket socket = Socket::connect_to(resolve_address(HostPort::parse(endpoint.address)).front());
    run_until([&] { return socket.get_peer_address().port != 0; });
    return socket;
  }

  static inline std::mutex log_mutex;
  static inline std::string log_text;

  Credentials credentials{generate_secret()};
  RecordingHandler client;
  RecordingHandler server;
  EventLoop loop{credentials};
  std::optional<Listener> listener;
};

}  // namespace chainps
