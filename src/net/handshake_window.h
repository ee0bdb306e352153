#pragma once

#include <map>
#include <optional>
#include <random>
#include <vector>

#include "wire/transport.h"

namespace chainps {

/// Limits the handshakes that one worker has in progress, so that thousands of workers connect only as fast as the
/// network and the servers complete handshakes. Without a limit the handshakes delay each other beyond their timeouts,
/// and their repetitions sustain the overload. See journal/separate-machines.md.
///
/// A slot expires, so an unreachable peer delays the others only briefly.
class HandshakeWindow {
 public:
  enum class SocketKind : uint8_t { kFirst, kRepeated };

  static constexpr size_t kSlotCount = 8;
  /// Repeated sockets leave this many slots free, because their peers are probably unreachable.
  static constexpr size_t kReservedSlotCount = 4;
  static constexpr Duration kMinSlotTimeout = 200ms;
  static constexpr Duration kMaxSlotTimeout = 1s;

  explicit HandshakeWindow(uint64_t random_seed) : random_engine_(random_seed) {}

  /// Ignores a connection that is already waiting.
  void request_slot(ConnectionId connection, SocketKind kind);
  /// Gives a free slot to a waiting connection. The choice is random, or all workers would visit the servers in the
  /// same order.
  std::optional<ConnectionId> grant_slot(TimePoint now);
  /// Frees the slot of `connection` and withdraws its request, if it has either.
  void remove_connection(ConnectionId connection);
  /// Slow handshakes extend the timeout of the slots, so that congestion does not open the window.
  void record_handshake(Duration duration);
  /// Returns when to call grant_slot() next.
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  [[nodiscard]] bool has_requests() const { return !first_requests_.empty() || !repeated_requests_.empty(); }
  [[nodiscard]] bool has_free_slot() const;

  std::minstd_rand random_engine_;
  std::vector<ConnectionId> first_requests_;
  std::vector<ConnectionId> repeated_requests_;
  std::map<ConnectionId, TimePoint> grant_times_;  // One entry per occupied slot.
  Duration slot_timeout_ = kMinSlotTimeout;
};

}  // namespace chainps
