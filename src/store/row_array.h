#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/units.h"
#include "store/memory_source.h"

namespace chainps {

/// A row's position in the creation order of one table in one range.
using RowIndex = uint32_t;
inline constexpr RowIndex kNoRow = UINT32_MAX;

/// An append-only array of fixed-size rows and their ids. Rows never move.
///
/// A chunk holds a power of two of rows, starting on a cache line, and then their ids. Chunk capacity doubles after
/// every eight chunks, up to a limit, so unused capacity is at most 1/8 of a small array and one chunk of a large one.
class RowArray {
 public:
  RowArray(size_t row_bytes, MemorySource& memory);
  ~RowArray();
  RowArray(const RowArray&) = delete;
  RowArray& operator=(const RowArray&) = delete;

  [[nodiscard]] RowIndex get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_row_bytes() const { return row_bytes_; }

  [[nodiscard]] float* get_row(RowIndex index) const {
    const Location location = locate_row(index);
    return reinterpret_cast<float*>(chunks_[location.chunk_index] + location.index_in_chunk * row_bytes_);
  }

  [[nodiscard]] uint64_t get_id(RowIndex index) const { return *get_id_address(locate_row(index)); }

  /// Returns the new row, uninitialized.
  float* append_row(uint64_t id);

 private:
  static constexpr uint32_t kChunksPerDoubling = 8;

  struct Location {
    uint32_t chunk_index;
    uint32_t chunk_capacity;
    uint32_t index_in_chunk;
  };

  [[nodiscard]] Location locate_row(RowIndex index) const {
    const auto shift = std::clamp<uint32_t>(std::bit_width(index / (2 * kChunksPerDoubling)), min_shift_, max_shift_);
    const uint32_t capacity = 1U << shift;
    return {(shift - min_shift_) * kChunksPerDoubling + (index >> shift), capacity, index & (capacity - 1)};
  }

  [[nodiscard]] size_t get_ids_offset(const Location& location) const {
    return round_up(location.chunk_capacity * row_bytes_, sizeof(uint64_t));
  }

  [[nodiscard]] uint64_t* get_id_address(const Location& location) const {
    return reinterpret_cast<uint64_t*>(chunks_[location.chunk_index] + get_ids_offset(location)) +
           location.index_in_chunk;
  }

  [[nodiscard]] size_t get_chunk_bytes(const Location& location) const {
    return get_ids_offset(location) + location.chunk_capacity * sizeof(uint64_t);
  }

  MemorySource& memory_;
  std::vector<std::byte*> chunks_;
  size_t row_bytes_;
  uint32_t min_shift_;  // log2 of the capacity of the smallest chunks.
  uint32_t max_shift_;  // log2 of the capacity of the largest chunks.
  RowIndex row_count_ = 0;
};

}  // namespace chainps
