#include "net/listener.h"

#include <unistd.h>

#include <algorithm>

namespace chainps {
namespace {

constexpr size_t kMaxAcceptorCount = 8;
constexpr size_t kMinHandshakes = 64;
constexpr size_t kMaxHandshakes = 4096;
constexpr int kListenerCloseRank = 4;
constexpr int kLivenessCloseRank = 32;

}  // namespace

Listener::Listener(std::string_view address, const Credentials& credentials)
    : credentials_(credentials), address_(HostPort::parse(address)), socket_(Socket::listen_on(address_)) {
  socket_.close_early_on_exit(kListenerCloseRank);
  address_.port = socket_.get_local_address().port;
  acceptors_.emplace_back(socket_);
}

void Listener::start(std::vector<Target> targets, ServerId server) {
  targets_ = std::move(targets);
  // A TLS handshake costs as much as several steps, and all workers of a job connect at once.
  while (acceptors_.size() < std::min(targets_.size(), kMaxAcceptorCount)) acceptors_.emplace_back(socket_);
  // Peers without the secret must not take the descriptors that workers need.
  const size_t max_handshake_count = std::clamp<size_t>(getdtablesize() / 4, kMinHandshakes, kMaxHandshakes);
  for (Acceptor& acceptor : acceptors_) {
    acceptor.start({.address = get_address(),
                    .credentials = credentials_,
                    .server = server,
                    .max_handshake_count = max_handshake_count / acceptors_.size(),
                    .dispatch_connection = std::bind_front(&Listener::dispatch_connection, this)});
  }
}

void Listener::dispatch_connection(Handshake& handshake) const {
  const bool is_liveness_probe = handshake.get_thread_index() == kLivenessThreadIndex;
  const uint32_t index = is_liveness_probe ? 0 : handshake.get_thread_index();
  if (index >= targets_.size()) {
    throw ConnectionFailure(CloseReason::kBroken,
                            fmt::format("thread index {} is not below {}", index, targets_.size()));
  }
  if (is_liveness_probe) handshake.get_channel().socket.close_early_on_exit(kLivenessCloseRank);
  targets_[index].loop->adopt_channel(std::move(handshake.get_channel()), *targets_[index].handler);
}

}  // namespace chainps
