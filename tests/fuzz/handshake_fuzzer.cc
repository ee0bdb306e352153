// A peer without the secret sends the input to an acceptor and to a connector. Neither may complete its handshake.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/socket_pair.h"
#include "net/handshake.h"

namespace chainps {
namespace {

constexpr size_t kWriteBytes = 11;  // Divides the fields of a greeting between reads.

bool is_authenticated(ConnectionRole role, std::span<const std::byte> input) try {
  auto [socket, peer] = connect_sockets();
  Handshake handshake(std::move(socket), role, {generate_secret()});
  for (size_t offset = 0; offset < input.size(); offset += kWriteBytes) {
    SendQueue queue;
    queue.append_buffer(Buffer::copy_from(input.subspan(offset, std::min(kWriteBytes, input.size() - offset))));
    peer.send_queued(queue);
    wait_until_readable(handshake.get_channel().socket);
    if (handshake.advance()) return true;
  }
  return false;
} catch (const ConnectionFailure&) {
  return false;
}

}  // namespace

/// Returns an acceptor's hello, followed by zeros instead of a proof.
std::vector<FuzzInput> generate_seeds() {
  auto [socket, peer] = connect_sockets();
  const Handshake handshake(std::move(socket), ConnectionRole::kAcceptor, {});
  wait_until_readable(peer);
  FuzzInput seed(kKiB);
  seed.resize(peer.receive_bytes({.second = seed}) + sizeof(Secret));
  return {seed};
}

void run_input(std::span<const std::byte> input) {
  CHAINPS_CHECK(!is_authenticated(ConnectionRole::kAcceptor, input));
  CHAINPS_CHECK(!is_authenticated(ConnectionRole::kConnector, input));
}

}  // namespace chainps
