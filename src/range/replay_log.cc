#include "range/replay_log.h"

#include <algorithm>

namespace chainps {

// The entry is copied, because a reference would retain the whole block in which it was received.
void ReplayLog::append_entry(const Buffer& entry) {
  if (entry.size() > free_bytes_.size()) {
    wasted_bytes_ += free_bytes_.size();
    total_bytes_ += free_bytes_.size();
    const size_t segment_bytes = std::max(entry.size(), Buffer::kBlockBytes);
    free_bytes_ = {segments_.emplace_back(memory_.allocate_log_segment(segment_bytes)).get(), segment_bytes};
  }
  std::ranges::copy(entry.get_bytes(), free_bytes_.begin());
  entries_.emplace_back(free_bytes_.first(entry.size()));
  free_bytes_ = free_bytes_.subspan(entry.size());
  byte_count_ += entry.size();
  total_bytes_ += entry.size();
}

Buffer ReplayLog::build_message(const ChainMessageBuilder& messages, uint64_t chunk_number, size_t& cursor, size_t end,
                                size_t byte_limit) const {
  const size_t first = cursor;
  size_t body_bytes = entries_[cursor++].size();
  while (cursor < end && body_bytes + entries_[cursor].size() <= byte_limit) body_bytes += entries_[cursor++].size();
  Buffer message = messages.allocate_message(FrameType::kStreamReplay, LogIndex{chunk_number}, body_bytes);
  std::byte* output = get_chain_body(message).data();
  for (size_t offset = first; offset < cursor; ++offset) output = std::ranges::copy(entries_[offset], output).out;
  return message;
}

}  // namespace chainps
