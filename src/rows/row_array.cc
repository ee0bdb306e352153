#include "rows/row_array.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "rows/row_index.h"

namespace chainps {

RowArray::~RowArray() {
  std::vector<std::span<std::byte>> blocks(chunks_.size());
  std::ranges::transform(chunks_, blocks.begin(), &Chunk::get_block);
  if (!blocks.empty()) memory_.deallocate_blocks(blocks);
}

size_t RowArray::compute_chunk_capacity(size_t record_bytes, size_t row_count) {
  constexpr size_t kMinChunkBytes = 256;
  return std::max<size_t>(std::clamp(row_count * record_bytes / 32, kMinChunkBytes, kMaxChunkBytes) / record_bytes, 1);
}

void RowArray::append_chunk(size_t row_count) {
  const size_t byte_count = compute_chunk_capacity(record_bytes_, row_count) * record_bytes_;
  end_ = memory_.allocate(round_up(byte_count, kCacheLineBytes));
  CHAINPS_CHECK(reinterpret_cast<uintptr_t>(end_ + byte_count) <= kAddressMask);
  chunk_end_ = end_ + byte_count;
  chunks_.push_back({end_, chunk_end_});
  allocated_bytes_ += round_up(byte_count, kCacheLineBytes);
}

void RowArray::free_last_chunk() {
  const std::span<std::byte> block = chunks_.back().get_block();
  memory_.deallocate(block.data(), block.size());
  allocated_bytes_ -= block.size();
  chunks_.pop_back();
  end_ = chunk_end_ = chunks_.empty() ? nullptr : chunks_.back().end;
}

void RowArray::remove_record(std::byte* record) {
  --row_count_;
  end_ -= record_bytes_;
  if (record != end_) std::memcpy(record, end_, record_bytes_);
  if (end_ == chunks_.back().begin) free_last_chunk();
}

void RowArray::prefetch_chunk(size_t index) const {
  if (index >= chunks_.size()) return;
  const size_t stride = std::max(record_bytes_, kCacheLineBytes);
  for (size_t offset = 0; offset < static_cast<size_t>(chunks_[index].end - chunks_[index].begin); offset += stride) {
    __builtin_prefetch(chunks_[index].begin + offset);
  }
}

}  // namespace chainps
