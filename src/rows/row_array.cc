#include "rows/row_array.h"

#include "base/check.h"
#include "base/units.h"

namespace chainps {
namespace {

constexpr size_t kFirstChunkBytes = 256;
constexpr size_t kMaxChunkBytes = 512 * kKiB;

/// Returns log2 of the largest capacity that fits in `chunk_bytes`, or 0 if not even one record does.
uint32_t get_capacity_shift(size_t chunk_bytes, size_t record_bytes) {
  return std::bit_width(chunk_bytes / record_bytes / 2);
}

}  // namespace

RowArray::RowArray(size_t record_bytes, MemorySource& memory)
    : memory_(memory),
      record_bytes_(record_bytes),
      min_shift_(get_capacity_shift(kFirstChunkBytes, record_bytes)),
      max_shift_(get_capacity_shift(kMaxChunkBytes, record_bytes)) {}

RowArray::~RowArray() {
  RowIndex first_index = 0;
  for (std::byte* chunk : chunks_) {
    const Location location = locate_row(first_index);
    memory_.deallocate(chunk, location.chunk_capacity * record_bytes_);
    first_index += location.chunk_capacity;
  }
}

size_t RowArray::compute_allocated_bytes(RowIndex row_count) const {
  if (row_count == 0) return 0;
  const Location last = locate_row(row_count - 1);
  return (size_t{row_count} - 1 - last.index_in_chunk + last.chunk_capacity) * record_bytes_;
}

std::byte* RowArray::append_record(uint64_t id) {
  CHAINPS_CHECK(row_count_ < kNoRow);
  const Location location = locate_row(row_count_);
  if (location.index_in_chunk == 0) chunks_.push_back(memory_.allocate(location.chunk_capacity * record_bytes_));
  std::byte* record = get_record(row_count_++);
  std::memcpy(record, &id, sizeof(id));
  return record;
}

void RowArray::copy_records(RowIndex first_index, size_t count, std::byte* destination) const {
  while (count > 0) {
    const Location location = locate_row(first_index);
    const size_t run_length = std::min<size_t>(count, location.chunk_capacity - location.index_in_chunk);
    destination = std::copy_n(get_record(first_index), run_length * record_bytes_, destination);
    first_index += run_length;
    count -= run_length;
  }
}

}  // namespace chainps
