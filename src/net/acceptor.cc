#include "net/acceptor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include "os/resources.h"

namespace chainps {
namespace {

constexpr uint64_t kListeningToken = 1;
constexpr size_t kMaxAcceptsPerIteration = 16;  // The other acceptors get their share of a burst.
/// A step of a TLS handshake takes up to about 0.3 ms, so a server or manager waits about 1 ms for each of its own.
constexpr size_t kMaxWorkerEventsPerIteration = 4;
constexpr Duration kOverloadPause = 20ms;
constexpr Duration kOverloadHandshakeTimeout = 1s;
/// A peer has this long for its proof even if all slots are taken, so that a burst of workers does not evict itself.
constexpr Duration kMinProofTimeout = 250ms;

}  // namespace

Acceptor::Acceptor(const Socket& listening_socket) : socket_(listening_socket) {
  if (!poller_.add_descriptor(socket_.get_descriptor(), kListeningToken)) {
    throw_errno("cannot watch {}", socket_.get_local_address().to_string());
  }
}

Acceptor::~Acceptor() {
  tasks_.post_task([this] { is_stopping_ = true; });
}

void Acceptor::start(Options options) {
  options_ = std::move(options);
  thread_ = std::jthread([this] { run(); });
}

// Invariant: servers and managers do not wait behind the handshakes of workers, because a late link looks like a fault.
// Accepting and reading a hello are cheap, so they go ahead, which keeps the kernel's queue of connections short.
void Acceptor::run() {
  for (bool has_queued_events = false; !is_stopping_;) {
    const TimePoint deadline = std::min(resume_time_, handshakes_.get_next_deadline());
    for (const epoll_event& event : poller_.wait_until(has_queued_events ? TimePoint{} : deadline)) {
      event.data.u64 == kListeningToken ? accept_connections() : handshakes_.handle_event_by_priority(event);
    }
    has_queued_events = handshakes_.handle_queued_events(kMaxWorkerEventsPerIteration);
    const TimePoint now = TimePoint::clock::now();
    handshakes_.expire_handshakes(now);
    if (resume_time_ <= now) {
      handshakes_.expire_handshakes(now, kOverloadHandshakeTimeout);
      poller_.set_events(socket_.get_descriptor(), kListeningToken, EPOLLIN);
      resume_time_ = TimePoint::max();
    }
    tasks_.run_tasks();
  }
}

// Invariant: peers without the secret keep nobody out. Their handshakes yield their slots, and refuse no worker.
void Acceptor::accept_connections() {
  for (size_t count = 0; count < kMaxAcceptsPerIteration; ++count) {
    if (handshakes_.size() >= options_.max_handshake_count &&
        !handshakes_.evict_unauthenticated_handshake(kMinProofTimeout)) {
      pause_accepting(fmt::format("{} handshakes are unfinished", handshakes_.size()));
      return;
    }
    Socket socket = socket_.accept_connection();
    if (!socket.is_open()) {
      if (errno != EAGAIN && errno != ECONNABORTED) pause_accepting(std::generic_category().message(errno));
      return;
    }
    // The kernel assigns the lowest free descriptor, so at most this many remain.
    const int descriptor_limit = getdtablesize();
    const int free_count = descriptor_limit - socket.get_descriptor();
    const int reserved_count = get_reserved_descriptor_count(descriptor_limit);
    WorkerRefusal refusal = WorkerRefusal::kNone;
    const size_t authenticated_count = handshakes_.size() - handshakes_.count_unauthenticated_handshakes();
    if (authenticated_count >= options_.max_handshake_count / 4 * 3) refusal = WorkerRefusal::kTooManyHandshakes;
    if (free_count <= reserved_count) refusal = WorkerRefusal::kNoDescriptors;
    handshakes_.add_handshake(
        Handshake(std::move(socket), ConnectionRole::kAcceptor, options_.credentials, {options_.server}, refusal),
        std::bind_front(&Acceptor::finish_handshake, this));
    // Only its handshake identifies a worker, and the handshakes of refused workers must not use up the reserve.
    if (free_count <= reserved_count / 2) {
      pause_accepting(fmt::format("nearly all of {} file descriptors are in use", descriptor_limit));
      return;
    }
  }
}

/// New connections wait in the kernel's backlog meanwhile.
void Acceptor::pause_accepting(std::string_view cause) {
  failure_log_.write_line(fmt::format("cannot accept connections on {}: {}", options_.address, cause));
  poller_.set_events(socket_.get_descriptor(), kListeningToken, 0);
  resume_time_ = TimePoint::clock::now() + kOverloadPause;
}

void Acceptor::finish_handshake(Handshake& handshake, const ConnectionFailure* failure) {
  const std::string peer_address = handshake.get_peer_address().to_string();
  if (failure != nullptr) return failure_log_.record_failure(peer_address, *failure);
  try {
    options_.dispatch_connection(handshake);
  } catch (const ConnectionFailure& refusal) {
    failure_log_.record_failure(peer_address, refusal);
  }
}

}  // namespace chainps
