#include "chain/joiner_log.h"

#include <algorithm>

namespace chainps {

void JoinerLog::append_entry(const Buffer& entry) {
  if (segments_.empty() || segments_.back().used_bytes + entry.size() > segments_.back().storage.size()) {
    segments_.push_back({Buffer::allocate(std::max(entry.size(), Buffer::kBlockBytes))});
  }
  StoredSegment& segment = segments_.back();
  std::ranges::copy(entry.get_bytes(), segment.storage.data() + segment.used_bytes);
  segment.used_bytes += entry.size();
  segment.last_epoch = get_header<RequestHeader>(entry).epoch;
  byte_count_ += entry.size();
}

void JoinerLog::discard_before(Epoch epoch) {
  for (; !segments_.empty() && segments_.front().last_epoch < epoch; ++first_segment_number_) {
    byte_count_ -= segments_.front().used_bytes;
    segments_.pop_front();
  }
}

JoinerLog::Segment JoinerLog::read_segment(uint64_t segment_number) const {
  segment_number = std::max(segment_number, first_segment_number_);
  if (segment_number - first_segment_number_ >= segments_.size()) return {};
  const StoredSegment& segment = segments_[segment_number - first_segment_number_];
  return {segment.storage.slice(0, segment.used_bytes), segment_number + 1};
}

}  // namespace chainps
