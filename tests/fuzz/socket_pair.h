#pragma once

#include <poll.h>
#include <sys/ioctl.h>

#include "base/check.h"
#include "net/socket.h"

namespace chainps {

inline void wait_until_readable(const Socket& socket) {
  pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
  while (poll(&descriptor, 1, -1) != 1) CHAINPS_CHECK(errno == EINTR);
}

inline size_t get_readable_bytes(const Socket& socket) {
  int size = 0;
  CHAINPS_CHECK(ioctl(socket.get_descriptor(), FIONREAD, &size) == 0);
  return size;
}

inline std::pair<Socket, Socket> connect_sockets() {
  static const Socket listener = Socket::listen_on({"127.0.0.1", 0});
  Socket connector = Socket::connect_to(resolve_address(listener.get_local_address()).front());
  wait_until_readable(listener);
  return {listener.accept_connection(), std::move(connector)};
}

}  // namespace chainps
