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
  constexpr size_t kAlignedCount = kCacheLineBytes / sizeof(float);  // So many records fill whole cache lines.
  const size_t count = std::clamp(row_count * record_bytes / 32, kMinChunkBytes, kMaxChunkBytes) / record_bytes;
  return count >= kAlignedCount ? count / kAlignedCount * kAlignedCount : std::max<size_t>(count, 1);
}

void RowArray::append_chunk(size_t row_count) {
  const std::span<std::byte> chunk =
      memory_.allocate_units(record_bytes_, compute_chunk_capacity(record_bytes_, row_count) * record_bytes_);
  const size_t byte_count = chunk.size();
  end_ = chunk.data();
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

std::vector<std::byte*> RowArray::move_tail(size_t first_index, RowArray& tail) {
  CHAINPS_CHECK(tail.chunks_.empty() && first_index <= row_count_);
  size_t kept_chunk_count = 0;
  size_t kept_count = 0;
  for (; kept_count < first_index; ++kept_chunk_count) {
    kept_count += (get_used_end(kept_chunk_count) - chunks_[kept_chunk_count].begin) / record_bytes_;
  }
  if (kept_chunk_count < chunks_.size()) {
    tail.chunks_.assign(chunks_.begin() + static_cast<ptrdiff_t>(kept_chunk_count), chunks_.end());
    for (const Chunk& chunk : tail.chunks_) tail.allocated_bytes_ += chunk.get_block().size();
    tail.end_ = end_;
    tail.chunk_end_ = chunk_end_;
    tail.row_count_ = row_count_ - kept_count;
    chunks_.resize(kept_chunk_count);
    allocated_bytes_ -= tail.allocated_bytes_;
    end_ = chunk_end_ = chunks_.empty() ? nullptr : chunks_.back().end;
  }
  row_count_ = first_index;
  std::vector<std::byte*> copies(kept_count - first_index);
  end_ -= copies.size() * record_bytes_;
  for (size_t index = 0; index < copies.size(); ++index) {
    tail.make_room();
    copies[index] = tail.append_record();
    std::memcpy(copies[index], end_ + index * record_bytes_, record_bytes_);
  }
  return copies;
}

void RowArray::prefetch_chunk(size_t index) const {
  if (index >= chunks_.size()) return;
  const size_t stride = std::max(record_bytes_, kCacheLineBytes);
  for (size_t offset = 0; offset < static_cast<size_t>(chunks_[index].end - chunks_[index].begin); offset += stride) {
    __builtin_prefetch(chunks_[index].begin + offset);
  }
}

}  // namespace chainps
