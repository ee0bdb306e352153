#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <vector>

#include "rows/memory_source.h"

namespace chainps {

/// A row's position in the creation order of one table in one range.
using RowIndex = uint32_t;
inline constexpr RowIndex kNoRow = UINT32_MAX;

inline uint64_t read_record_id(const std::byte* record) {
  uint64_t id = 0;
  std::memcpy(&id, record, sizeof(id));
  return id;
}

inline float* get_record_row(std::byte* record) { return reinterpret_cast<float*>(record + sizeof(uint64_t)); }

/// An append-only array of records. A record is an 8-byte id followed by a fixed-size row, and never moves.
///
/// A chunk holds a power of two of records. Chunk capacity doubles after every eight chunks, up to a limit, so unused
/// capacity is at most 1/8 of a small array and one chunk of a large one.
class RowArray {
 public:
  RowArray(size_t record_bytes, MemorySource& memory);
  ~RowArray();
  RowArray(const RowArray&) = delete;
  RowArray& operator=(const RowArray&) = delete;

  [[nodiscard]] RowIndex get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_record_bytes() const { return record_bytes_; }

  [[nodiscard]] std::byte* get_record(RowIndex index) const {
    const Location location = locate_row(index);
    return chunks_[location.chunk_index] + location.index_in_chunk * record_bytes_;
  }

  /// Returns the memory that the array has allocated when it holds `row_count` records.
  [[nodiscard]] size_t compute_allocated_bytes(RowIndex row_count) const;

  /// Returns the new record. Its row is uninitialized.
  std::byte* append_record(uint64_t id);
  void copy_records(RowIndex first_index, size_t count, std::byte* destination) const;

 private:
  static constexpr uint32_t kChunksPerDoubling = 8;

  struct Location {
    uint32_t chunk_index;
    uint32_t chunk_capacity;
    uint32_t index_in_chunk;
  };

  [[nodiscard]] Location locate_row(RowIndex index) const {
    // Setting the bit applies the lower bound without a branch, which RowLookup would mispredict.
    const uint32_t unlimited_shift = std::bit_width(index / kChunksPerDoubling | 1U << min_shift_ | 1U) - 1;
    const uint32_t shift = std::min(unlimited_shift, uint32_t{max_shift_});
    const uint32_t capacity = 1U << shift;
    return {(shift - min_shift_) * kChunksPerDoubling + (index >> shift), capacity, index & (capacity - 1)};
  }

  MemorySource& memory_;
  std::vector<std::byte*> chunks_;
  size_t record_bytes_;
  uint32_t min_shift_;  // log2 of the capacity of the smallest chunks.
  uint32_t max_shift_;  // log2 of the capacity of the largest chunks.
  RowIndex row_count_ = 0;
};

}  // namespace chainps
