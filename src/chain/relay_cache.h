#pragma once

#include <deque>

#include "chain/server_limits.h"
#include "wire/chain_messages.h"

// A request that a gateway relays upstream comes back down the same links as a log entry. Each member that relays a
// large request keeps it, so only its header comes back, and its body crosses each link of the chain once.
//
// Invariant: a member's RelayCache holds every request in its predecessor's RelayCacheMirror. The cache adds a request
// before the mirror does, and removes it only on the mirror's message, or when their connection closes.
namespace chainps {

/// Numbers start at 1, and are unique within one member's epoch.
struct NumberedRequest {
  uint64_t number = 0;
  Buffer frame;
};

/// The requests that a member has relayed to its predecessor.
class RelayCache {
 public:
  explicit RelayCache(const ServerLimits& limits) : limits_(limits) {}

  /// Keeps `request` and turns it into a kCachedRequest, unless it is small or the cache exceeds `max_bytes`.
  void add_request(const Buffer& request, size_t max_bytes = SIZE_MAX);
  /// Returns the entry that a kCachedEntry `message` stands for, or an empty buffer if it only releases requests.
  Buffer take_entry(const Buffer& message);
  void clear();

 private:
  const ServerLimits& limits_;
  std::deque<NumberedRequest> requests_;
  size_t byte_count_ = 0;
  uint64_t last_number_ = 0;
};

/// The requests that a member's successor has in its RelayCache.
class RelayCacheMirror {
 public:
  RelayCacheMirror(const ServerLimits& limits, const ChainMessageBuilder& messages, uint32_t member_index)
      : limits_(limits), messages_(messages), member_index_(member_index) {}

  /// Turns the kCachedRequest `request` back into a kRequest.
  void add_request(const Buffer& request);
  /// Returns the frame that passes `entry` to the successor: a kCachedEntry, or `entry` itself.
  Buffer encode_entry(Buffer entry);
  /// Call it on each tick. Returns a kCachedEntry that releases the requests which the head has evidently refused, or
  /// an empty buffer.
  Buffer expire_requests();
  void clear() { requests_.clear(); }

 private:
  const ServerLimits& limits_;
  ChainMessageBuilder messages_;
  uint32_t member_index_;
  std::deque<NumberedRequest> requests_;
  uint32_t idle_tick_count_ = 0;
};

}  // namespace chainps
