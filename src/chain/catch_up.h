#pragma once

#include <deque>

#include "range/range_log.h"

namespace chainps {

/// Updates the replica of a former member that has returned as a joiner: first with the tail's ReplayLog, then
/// with the entries that the stream has delivered meanwhile. It applies only acknowledged entries, so a catch-up that
/// is interrupted leaves a replica that is valid for a rebuild or for the next catch-up.
class CatchUp {
 public:
  /// `stream_log` follows the stream without any rows. Both logs outlive this object.
  CatchUp(RangeLog& former_log, const RangeLog& stream_log);

  void replay_message(const Buffer& message);
  /// Call it with each entry that `stream_log` has appended.
  void queue_entry(Buffer entry) { queued_entries_.push_back(std::move(entry)); }
  /// Call it after the last kStreamReplay. Applies about `byte_limit` of the queued entries. Returns true once
  /// `former_log` has the same entries as `stream_log`, and must replace it.
  [[nodiscard]] bool try_finish(size_t byte_limit);

 private:
  void apply_acknowledged_entry(const Buffer& entry);
  void apply_retained_entries(LogIndex index);

  RangeLog& former_log_;
  const RangeLog& stream_log_;
  std::deque<Buffer> queued_entries_;
};

}  // namespace chainps
