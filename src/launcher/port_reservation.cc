#include "launcher/port_reservation.h"

#include "net/address.h"

namespace chainps {

PortReservation::PortReservation() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  SocketAddress address = *resolve_numeric_address({kLoopbackHost, 0});
  const int enable = 1;
  // SO_REUSEADDR is set after bind, so that the kernel cannot choose the port of another reservation.
  if (!socket_ || bind(socket_.get(), address.get(), address.size) != 0 ||
      setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enable, sizeof(enable)) != 0 ||
      getsockname(socket_.get(), address.get(), &address.size) != 0) {
    throw_errno("cannot reserve a port on {}", kLoopbackHost);
  }
  address_ = address.to_host_port().to_string();
}

}  // namespace chainps
