#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/ids.h"
#include "base/time.h"
#include "wire/frame.h"

// Messages between servers. A chain link also carries MapUpdate, and kRequest frames: log entries, and the
// requests that a gateway relays upstream. A kCachedRequest is such a request, with its number in `index`.
namespace chainps {

/// The first frame on a link. The upstream server opens the connection.
struct LinkHello {
  static constexpr FrameType kType = FrameType::kLinkHello;
  ServerId source{};
  uint32_t source_thread_index = 0;
  ServerId destination{};
  uint64_t generation = 0;  // Increases with each connection, so that a delayed hello cannot replace a newer one.
};

/// What a server tells its chain neighbours, which compare their own load with it. See LoadShedder.
struct ServerLoad {
  uint32_t pressure_percent = 0;  // Of its busiest thread.
  Duration min_lag{};             // Of its fastest link, smoothed. 0 from a server that does not report its load.

  bool operator==(const ServerLoad&) const = default;
};

struct LinkPing {
  static constexpr FrameType kType = FrameType::kLinkPing;
  bool is_answer = false;
  bool is_receipt = false;  // It only shows that the sender receives bytes, and is neither a ping nor an answer.
  ServerLoad load;          // Not in a receipt.

  static constexpr std::array kEarlierFieldCounts = {2, 2, 2, 2};
};

inline constexpr LogIndex kFirstBatch{0};
inline constexpr LogIndex kNextBatch{1};

/// Starts each message about one range in one epoch.
///
///     Type               Sent to         index                  body
///     kLogOffer          predecessor     last entry             the MemoryUsage of each member from the sender on
///     kSync              successor       last entry
///     kDurable           successor       last entry that the sender and all members before it have synced
///     kAcknowledge       predecessor     last applied entry     as in kLogOffer
///     kPushLimit         predecessor     disk bytes             MemoryShare; see chain/push_limit.h. A joiner's goes
///     to the tail kRelayedReply      either side     GatewayAddress         a kReply frame kCachedEntry successor
///     request number         the entry's RequestHeader; see chain/relay_cache.h kStreamBegin       joiner last applied
///     entry     RangeSnapshot kStreamFragment    joiner                                 a staged kRequest frame
///     kStreamChunk       joiner          chunk number           records of `table`; see range/stream_messages.cc
///     kStreamReplay      former member   chunk number           applied entries, instead of rows; the first is empty
///     kStreamApply       joiner          last applied entry
///     kStreamEnd         joiner
///     kStreamEcho        tail            last entry             the last chunk number
///     kReplayRefusal     tail
///     kJoinerLogRequest  rebuild source  kFirstBatch or kNextBatch
///     kJoinerLogBatch    rebuild target                         kRequest and kStreamApply frames; empty at the end
struct ChainHeader {
  FrameHeader frame;
  RangeId range{};
  uint32_t body_bytes = 0;  // Without padding.
  Epoch epoch{};
  LogIndex index{};  // Some types have another value here, as listed above.
  TableId table{};
  uint32_t format_version = 0;  // Of kStreamBegin and kStreamChunk, which files hold. Up to 1 and 3 it was 0.
};

inline bool is_valid_chain_message(const Buffer& frame) {
  return frame.size() >= sizeof(ChainHeader) &&
         get_header<ChainHeader>(frame).body_bytes <= frame.size() - sizeof(ChainHeader);
}

inline Buffer get_chain_body(const Buffer& frame) {
  return frame.slice(sizeof(ChainHeader), get_header<ChainHeader>(frame).body_bytes);
}

/// Builds the chain messages of one range in one epoch.
struct ChainMessageBuilder {
  RangeId range{};
  Epoch epoch{};

  /// The caller fills in get_chain_body().
  [[nodiscard]] Buffer allocate_message(FrameType type, LogIndex index, size_t body_bytes) const {
    Buffer message = allocate_frame(type, sizeof(ChainHeader) + body_bytes);
    auto& header = get_header<ChainHeader>(message);
    header = {header.frame, range, static_cast<uint32_t>(body_bytes), epoch, index};
    return message;
  }

  [[nodiscard]] Buffer build_message(FrameType type, LogIndex index = kNoLogIndex,
                                     std::span<const std::byte> body = {}) const {
    Buffer message = allocate_message(type, index, body.size());
    std::ranges::copy(body, get_chain_body(message).data());
    return message;
  }
};

}  // namespace chainps
