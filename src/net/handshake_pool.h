#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "net/handshake.h"
#include "net/poller.h"

namespace chainps {

/// Drives the unfinished handshakes of one thread, and times them out.
class HandshakePool {
 public:
  static constexpr Duration kTimeout = 5s;
  /// The pool's tokens start here. Lower ones are free for other users of the poller.
  static constexpr uint64_t kFirstToken = uint64_t{1} << 63;

  /// `failure` is null on success. The socket is no longer registered with the poller.
  using Callback = std::function<void(Handshake& handshake, const ConnectionFailure* failure)>;

  explicit HandshakePool(Poller& poller) : poller_(poller) {}

  /// Returns the handshake's token.
  uint64_t add_handshake(Handshake handshake, Callback callback);
  // These accept a token that names no handshake.
  /// Drops the handshake without its callback.
  void cancel_handshake(uint64_t token);
  /// Returns whether its TCP connection is established and is not retransmitting.
  bool is_connected(uint64_t token);
  void handle_event(uint64_t token);
  /// Like handle_event(), but queues the event of a worker, whose TLS handshake must not delay a chain link's.
  void handle_event_by_priority(const epoll_event& event);
  /// Handles at most `max_count` queued events, oldest first. Returns whether some remain.
  bool handle_queued_events(size_t max_count);

  void expire_handshakes(TimePoint now, Duration timeout = kTimeout);
  /// Fails the oldest handshake that awaits its peer's proof, unless it is younger than `min_age`. Returns whether it
  /// did.
  bool evict_unauthenticated_handshake(Duration min_age);

  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] size_t count_unauthenticated_handshakes() const { return unauthenticated_tokens_.size(); }

 private:
  struct Entry {
    Handshake handshake;
    Callback callback;
    TimePoint start_time;
  };

  Entry take_entry(uint64_t token);
  void finish_handshake(uint64_t token, const ConnectionFailure* failure);

  Poller& poller_;
  std::map<uint64_t, Entry> entries_;          // By token, and therefore by start time.
  std::deque<uint64_t> queued_tokens_;         // The poller reports no input for them.
  std::set<uint64_t> unauthenticated_tokens_;  // Await the peer's proof. A queued token awaits this thread instead.
  uint64_t next_token_ = kFirstToken;
};

}  // namespace chainps
