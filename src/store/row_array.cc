#include "store/row_array.h"

#include "base/check.h"

namespace chainps {
namespace {

constexpr size_t kFirstChunkBytes = 256;
constexpr size_t kMaxChunkBytes = 512 * kKiB;

/// Returns log2 of the largest capacity that fits in `chunk_bytes`, or 0 if not even one row does.
uint32_t get_capacity_shift(size_t chunk_bytes, size_t row_bytes) {
  return std::bit_width(chunk_bytes / (row_bytes + sizeof(uint64_t)) / 2);
}

}  // namespace

RowArray::RowArray(size_t row_bytes, MemorySource& memory)
    : memory_(memory),
      row_bytes_(row_bytes),
      min_shift_(get_capacity_shift(kFirstChunkBytes, row_bytes)),
      max_shift_(get_capacity_shift(kMaxChunkBytes, row_bytes)) {}

RowArray::~RowArray() {
  RowIndex first_index = 0;
  for (std::byte* chunk : chunks_) {
    const Location location = locate_row(first_index);
    memory_.deallocate(chunk, get_chunk_bytes(location));
    first_index += location.chunk_capacity;
  }
}

float* RowArray::append_row(uint64_t id) {
  CHAINPS_CHECK(row_count_ < kNoRow);
  const Location location = locate_row(row_count_);
  if (location.index_in_chunk == 0) chunks_.push_back(memory_.allocate(get_chunk_bytes(location)));
  *get_id_address(location) = id;
  return get_row(row_count_++);
}

}  // namespace chainps
