#pragma once

#include <memory>

#include "net/socket.h"
#include "net/tls_session.h"

namespace chainps {

/// The byte stream that a handshake has authenticated: a socket, with or without TLS.
struct Channel {
  struct ReceiveResult {
    size_t size = 0;
    bool has_more = false;
  };

  Socket socket;
  std::unique_ptr<TlsSession> tls;

  /// Call it until `has_more` is false, because epoll cannot report input that TLS has buffered.
  /// A short read ends the sequence, which saves the system call that would return EAGAIN.
  [[nodiscard]] ReceiveResult receive_bytes(const ReceiveRegions& regions, bool may_read_socket) const {
    if (!tls) {
      const size_t size = may_read_socket ? socket.receive_bytes(regions) : 0;
      return {size, size == regions.size()};
    }
    const std::span destination = regions.first.empty() ? regions.second : regions.first;
    const size_t size = tls->receive_bytes(may_read_socket ? &socket : nullptr, destination);
    return {size, size > 0 && tls->has_more_input()};
  }

  void send_queued(SendQueue& queue) { tls ? tls->send_queued(socket, queue) : socket.send_queued(queue); }
  /// Output that send_queued() has consumed but the socket has not accepted.
  [[nodiscard]] size_t get_unsent_bytes() const { return tls ? tls->get_unsent_bytes() : 0; }
};

}  // namespace chainps
