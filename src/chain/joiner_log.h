#pragma once

#include <deque>

#include "wire/request.h"

namespace chainps {

/// The entries that a server received as a joiner while its range had a standby. A rebuild replays them on the standby.
/// They are packed into numbered segments, each a concatenation of kRequest frames stamped with the epoch of receipt.
class JoinerLog {
 public:
  struct Segment {
    Buffer entries;  // Empty at the end of the log.
    uint64_t next_segment_number = 0;
  };

  void append_entry(const Buffer& entry);
  /// Releases the segments that hold only entries received before `epoch`.
  void discard_before(Epoch epoch);

  /// Returns the first remaining segment whose number is at least `segment_number`.
  [[nodiscard]] Segment read_segment(uint64_t segment_number) const;
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  struct StoredSegment {
    Buffer storage;
    size_t used_bytes = 0;
    Epoch last_epoch = 0;
  };

  std::deque<StoredSegment> segments_;
  uint64_t first_segment_number_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace chainps
