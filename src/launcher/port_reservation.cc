#include "launcher/port_reservation.h"

#include "net/address.h"

namespace chainps {

PortReservation::PortReservation(uint16_t port) : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  SocketAddress address = *resolve_numeric_address({kLoopbackHost, port});
  const auto set_reuse = [this](int is_enabled) {
    return setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0;
  };
  // For port 0, SO_REUSEADDR is set only after bind, so that the kernel cannot choose the port of another reservation.
  if (!socket_ || !set_reuse(port) || bind(socket_.get(), address.get(), address.size) != 0 || !set_reuse(1) ||
      getsockname(socket_.get(), address.get(), &address.size) != 0) {
    throw_errno("cannot reserve port {} on {}", port, kLoopbackHost);
  }
  address_ = address.to_host_port().to_string();
}

}  // namespace chainps
