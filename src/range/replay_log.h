#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/time.h"
#include "rows/memory_source.h"
#include "wire/chain_messages.h"

namespace chainps {

/// The entries that a replica has applied since a member was evicted. If that former member returns, the tail sends it
/// these instead of the rows. It is only an optimization, so it is kept in memory and may be dropped at any time.
class ReplayLog {
 public:
  /// All entries that the replica has applied so far were acknowledged before `first_epoch`. The log adds its memory to
  /// `total_bytes`, which outlives it.
  ReplayLog(MemorySource& memory, size_t& total_bytes, Epoch first_epoch, TimePoint start_time)
      : memory_(memory), total_bytes_(total_bytes), first_epoch_(first_epoch), start_time_(start_time) {}
  ~ReplayLog() { total_bytes_ -= byte_count_ + wasted_bytes_; }
  ReplayLog(const ReplayLog&) = delete;
  ReplayLog& operator=(const ReplayLog&) = delete;

  void append_entry(const Buffer& entry);
  /// Returns a kStreamReplay with the entries from offset `cursor` on, and advances `cursor`. It takes at least one
  /// entry, and stops at offset `end` or after `byte_limit`.
  [[nodiscard]] Buffer build_message(const ChainMessageBuilder& messages, uint64_t chunk_number, size_t& cursor,
                                     size_t end, size_t byte_limit) const;

  /// A former member holds every entry that was acknowledged before its eviction, because it was a member until then.
  /// So the log has all that it lacks if this epoch is not after the eviction.
  [[nodiscard]] Epoch get_first_epoch() const { return first_epoch_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] size_t get_entry_count() const { return entries_.size(); }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  MemorySource& memory_;
  size_t& total_bytes_;
  Epoch first_epoch_;
  TimePoint start_time_;
  std::vector<std::shared_ptr<std::byte[]>> segments_;
  std::span<std::byte> free_bytes_;  // Of the last segment.
  std::deque<std::span<const std::byte>> entries_;
  size_t byte_count_ = 0;
  size_t wasted_bytes_ = 0;  // The unused ends of the segments before the last.
};

}  // namespace chainps
