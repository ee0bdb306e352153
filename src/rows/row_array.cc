#include "rows/row_array.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "rows/row_index.h"

namespace chainps {

RowArray::~RowArray() {
  while (!chunks_.empty()) free_last_chunk();
}

size_t RowArray::compute_chunk_capacity(size_t record_bytes, size_t row_count) {
  constexpr size_t kMinChunkBytes = 256;
  return std::max<size_t>(std::clamp(row_count * record_bytes / 16, kMinChunkBytes, kMaxChunkBytes) / record_bytes, 1);
}

void RowArray::append_chunk(size_t row_count) {
  const size_t byte_count = compute_chunk_capacity(record_bytes_, row_count) * record_bytes_;
  end_ = memory_.allocate(byte_count);
  CHAINPS_CHECK(reinterpret_cast<uintptr_t>(end_ + byte_count) <= kAddressMask);
  chunks_.push_back({end_, end_ + byte_count});
  allocated_bytes_ += byte_count;
}

void RowArray::free_last_chunk() {
  const auto byte_count = static_cast<size_t>(chunks_.back().end - chunks_.back().begin);
  memory_.deallocate(chunks_.back().begin, byte_count);
  allocated_bytes_ -= byte_count;
  chunks_.pop_back();
  end_ = chunks_.empty() ? nullptr : chunks_.back().end;
}

void RowArray::remove_record(std::byte* record) {
  --row_count_;
  end_ -= record_bytes_;
  if (record != end_) std::memcpy(record, end_, record_bytes_);
  if (end_ == chunks_.back().begin) free_last_chunk();
}

void RowArray::prefetch_chunk(size_t index) const {
  if (index >= chunks_.size() || record_bytes_ < kCacheLineBytes) return;
  for (std::byte* record = chunks_[index].begin; record != chunks_[index].end; record += record_bytes_) {
    __builtin_prefetch(record, 0, 2);
  }
}

}  // namespace chainps
