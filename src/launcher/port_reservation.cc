#include "launcher/port_reservation.h"

#include <sys/un.h>

#include <atomic>

#include "net/address.h"
#include "os/random_id.h"

namespace chainps {
namespace {

// Below Linux's default ephemeral range, so that no outgoing connection takes a port of a cluster that is down.
constexpr uint16_t kFirstPort = 10'000;
constexpr uint16_t kPortCount = 20'000;

}  // namespace

PortReservation::PortReservation() {
  // Consecutive ports make an overlap with those of a cluster that is down least likely.
  static std::atomic<uint64_t> next_index = generate_random_id();
  for (int attempt = 0; attempt < kPortCount; ++attempt) {
    if (try_bind(kFirstPort + next_index++ % kPortCount, /*reuses_address=*/false)) return;
  }
  throw_errno("cannot reserve a port from {} to {} on {}", kFirstPort, kFirstPort + kPortCount - 1, kLoopbackHost);
}

PortReservation::PortReservation(uint16_t port) {
  if (!try_bind(port, /*reuses_address=*/true)) throw_errno("cannot reserve port {} on {}", port, kLoopbackHost);
}

std::string PortReservation::get_address() const { return HostPort{kLoopbackHost, port_}.to_string(); }

bool PortReservation::try_bind(uint16_t port, bool reuses_address) {
  port_ = port;
  // An abstract name is in the same network namespace as the port, and is released with its socket.
  name_lock_ = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "chainps-port-{}", port);
  if (!name_lock_ || bind(name_lock_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0) return false;
  socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const SocketAddress address = *resolve_numeric_address({kLoopbackHost, port});
  const auto set_reuse = [this](int is_enabled) {
    return setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0;
  };
  return socket_ && set_reuse(reuses_address ? 1 : 0) && bind(socket_.get(), address.get(), address.size) == 0 &&
         set_reuse(1);
}

}  // namespace chainps
