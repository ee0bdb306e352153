#pragma once

#include <optional>

#include "chain/memory_account.h"
#include "wire/chain_messages.h"

namespace chainps {

/// What a participant, and those after it, can take of a range's pending requests. It travels to the head in
/// kPushLimit.
struct PushLimit {
  uint64_t disk_bytes = MemoryShare::kNoLimit;  // See DiskBudget. 0 admits nothing.
  MemoryShare memory;

  [[nodiscard]] PushLimit intersect(const PushLimit& other) const {
    return {std::min(disk_bytes, other.disk_bytes), memory.intersect(other.memory)};
  }

  /// A server of protocol version 4 sends no body, and ignores it.
  static PushLimit decode_message(const Buffer& message) {
    const Buffer body = get_chain_body(message);
    return {to_underlying(get_header<ChainHeader>(message).index),
            body.size() >= sizeof(MemoryShare) ? get_header<MemoryShare>(body) : MemoryShare{}};
  }
};

/// The sender's end of kPushLimit. Both ends of a link start each connection without a limit.
class PushLimitReporter {
 public:
  /// Returns a kPushLimit, or an empty buffer if the previous one is still about right.
  Buffer build_report(const ChainMessageBuilder& messages, const PushLimit& limit) {
    const auto is_similar = [](uint64_t first, uint64_t second) {
      return std::max(first, second) - std::min(first, second) <= std::min(first, second) / 8;
    };
    if (limit.disk_bytes == reported_.disk_bytes &&
        is_similar(limit.memory.pending_bytes, reported_.memory.pending_bytes) &&
        is_similar(limit.memory.push_bytes, reported_.memory.push_bytes)) {
      return {};
    }
    reported_ = limit;
    return messages.build_message(FrameType::kPushLimit, LogIndex{limit.disk_bytes},
                                  std::as_bytes(std::span(&limit.memory, 1)));
  }

  [[nodiscard]] const PushLimit& get_reported_limit() const { return reported_; }

 private:
  PushLimit reported_;
};

}  // namespace chainps
