#include "net/handshake_pool.h"

namespace chainps {

uint64_t HandshakePool::add_handshake(Handshake handshake, Callback callback) {
  const uint64_t token = next_token_++;
  const int descriptor = handshake.get_channel().socket.get_descriptor();
  const bool is_connected = handshake.is_connected();
  entries_.emplace(token, Entry{std::move(handshake), std::move(callback), TimePoint::clock::now()});
  unauthenticated_tokens_.insert(token);
  if (!poller_.add_descriptor(descriptor, token)) {
    const ConnectionFailure failure(CloseReason::kBroken, "epoll cannot watch another socket");
    finish_handshake(token, &failure);
  } else if (!is_connected) {
    poller_.set_events(descriptor, token, EPOLLOUT);
  }
  return token;
}

void HandshakePool::cancel_handshake(uint64_t token) {
  if (entries_.contains(token)) take_entry(token);
}

bool HandshakePool::is_connected(uint64_t token) {
  const auto entry = entries_.find(token);
  if (entry == entries_.end()) return false;
  const Socket& socket = entry->second.handshake.get_channel().socket;
  return socket.get_peer_address().port != 0 && !socket.get_delivery_state().is_retransmitting;
}

void HandshakePool::handle_event(uint64_t token) {
  const auto entry = entries_.find(token);
  if (entry == entries_.end()) return;
  Handshake& handshake = entry->second.handshake;
  if (!handshake.is_connected()) poller_.set_events(handshake.get_channel().socket.get_descriptor(), token, EPOLLIN);
  try {
    if (!handshake.advance()) {
      if (handshake.is_peer_authenticated()) {
        unauthenticated_tokens_.erase(token);
      } else {
        unauthenticated_tokens_.insert(token);
      }
      return;
    }
  } catch (const ConnectionFailure& failure) {
    finish_handshake(token, &failure);
    return;
  }
  finish_handshake(token, nullptr);
}

void HandshakePool::handle_event_by_priority(const epoll_event& event) {
  const uint64_t token = event.data.u64;
  const auto entry = entries_.find(token);
  if (entry == entries_.end()) return;
  // The poller reports an error even for a queued handshake, which then fails at little cost.
  if (!entry->second.handshake.is_peer_worker() || event.events != EPOLLIN) return handle_event(token);
  poller_.set_events(entry->second.handshake.get_channel().socket.get_descriptor(), token, 0);
  queued_tokens_.push_back(token);
  unauthenticated_tokens_.erase(token);
}

bool HandshakePool::handle_queued_events(size_t max_count) {
  for (size_t count = 0; count < max_count && !queued_tokens_.empty(); queued_tokens_.pop_front()) {
    const uint64_t token = queued_tokens_.front();
    const auto entry = entries_.find(token);
    if (entry == entries_.end()) continue;
    poller_.set_events(entry->second.handshake.get_channel().socket.get_descriptor(), token, EPOLLIN);
    handle_event(token);
    ++count;
  }
  return !queued_tokens_.empty();
}

void HandshakePool::expire_handshakes(TimePoint now, Duration timeout) {
  while (!entries_.empty() && entries_.begin()->second.start_time + timeout <= now) {
    const ConnectionFailure failure(CloseReason::kBroken, "the handshake timed out");
    finish_handshake(entries_.begin()->first, &failure);
  }
}

bool HandshakePool::evict_unauthenticated_handshake(Duration min_age) {
  if (unauthenticated_tokens_.empty()) return false;
  const uint64_t token = *unauthenticated_tokens_.begin();
  if (entries_.at(token).start_time + min_age > TimePoint::clock::now()) return false;
  const ConnectionFailure failure(CloseReason::kBroken, "the peer sent no proof before its slot was needed");
  finish_handshake(token, &failure);
  return true;
}

TimePoint HandshakePool::get_next_deadline() const {
  return entries_.empty() ? TimePoint::max() : entries_.begin()->second.start_time + kTimeout;
}

HandshakePool::Entry HandshakePool::take_entry(uint64_t token) {
  Entry entry = std::move(entries_.extract(token).mapped());
  unauthenticated_tokens_.erase(token);
  poller_.remove_descriptor(entry.handshake.get_channel().socket.get_descriptor());
  return entry;
}

void HandshakePool::finish_handshake(uint64_t token, const ConnectionFailure* failure) {
  Entry entry = take_entry(token);
  entry.callback(entry.handshake, failure);
}

}  // namespace chainps
