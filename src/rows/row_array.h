#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "rows/memory_source.h"
#include "rows/prefetch.h"

namespace chainps {

/// A dense, unordered array of fixed-size records, in small chunks. Appending moves no record.
///
/// A new chunk holds 1/32 of the array, up to kMaxChunkBytes, which bounds the unused capacity.
class RowArray {
 public:
  static constexpr size_t kMaxChunkBytes = 16 * kKiB;

  RowArray(size_t record_bytes, MemorySource& memory) : record_bytes_(record_bytes), memory_(memory) {}
  ~RowArray();
  RowArray(const RowArray&) = delete;
  RowArray& operator=(const RowArray&) = delete;

  [[nodiscard]] MemorySource& get_memory() const { return memory_; }
  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_record_bytes() const { return record_bytes_; }
  [[nodiscard]] size_t get_allocated_bytes() const { return allocated_bytes_; }
  [[nodiscard]] std::byte* get_last_record() const { return end_ - record_bytes_; }
  /// Starts to load the memory of the next record.
  void prefetch_end() const { prefetch_bytes(end_, std::min<size_t>(record_bytes_, 8 * kCacheLineBytes)); }
  /// Returns the number of records in the chunk that follows `row_count` records.
  [[nodiscard]] static size_t compute_chunk_capacity(size_t record_bytes, size_t row_count);

  /// Whether append_record() needs no new chunk.
  [[nodiscard]] bool has_room() const { return end_ != chunk_end_; }
  /// Makes has_room() true. A new chunk is sized for at least `expected_count` records in total.
  void make_room(size_t expected_count = 0) {
    if (!has_room()) append_chunk(std::max(row_count_, expected_count));
  }
  /// Returns the new, uninitialized record. has_room() must be true.
  std::byte* append_record() {
    ++row_count_;
    end_ += record_bytes_;
    return get_last_record();
  }

  /// Moves the last record to the address of `record`.
  void remove_record(std::byte* record);
  /// Moves the records from `first_index` on to the empty array `tail`. Only those that share a chunk with an earlier
  /// record are copied. Returns their new addresses, in order; all others keep theirs.
  std::vector<std::byte*> move_tail(size_t first_index, RowArray& tail);

  template <class Visitor>
  void for_each_record(const Visitor& visitor) const {
    const size_t record_bytes = record_bytes_;
    prefetch_chunk(0);
    for (size_t index = 0; index < chunks_.size(); ++index) {
      // One prefetch per record is up to twice as fast as one burst per chunk.
      const std::byte* later_record = chunks_[std::min(index + 1, chunks_.size() - 1)].begin;
      for (std::byte *record = chunks_[index].begin, *end = get_used_end(index); record != end;
           record += record_bytes, later_record += record_bytes) {
        __builtin_prefetch(later_record);
        visitor(record);
      }
    }
  }

  /// Calls `visitor` with the record at each of `indexes` minus `first_index`. They must not descend.
  template <class Visitor>
  void for_each_record_at(std::span<const uint64_t> indexes, uint64_t first_index, const Visitor& visitor) const {
    auto chunk = chunks_.begin();
    size_t chunk_offset = 0;
    for (const uint64_t index : indexes) {
      const size_t offset = (index - first_index) * record_bytes_;
      for (; offset - chunk_offset >= static_cast<size_t>(chunk->end - chunk->begin); ++chunk)
        chunk_offset += chunk->end - chunk->begin;
      visitor(chunk->begin + (offset - chunk_offset));
    }
  }

  /// Calls `predicate` once with each record.
  template <class Predicate>
  void remove_records_if(const Predicate& predicate) {
    prefetch_chunk(0);
    for (size_t index = 0; index < chunks_.size(); ++index) {
      prefetch_chunk(index + 1);
      for (std::byte* record = chunks_[index].begin; index < chunks_.size() && record != get_used_end(index);) {
        if (!predicate(record)) {
          record += record_bytes_;
          continue;
        }
        while (record != get_last_record() && predicate(get_last_record())) remove_record(get_last_record());
        const bool is_last = record == get_last_record();
        remove_record(record);
        if (is_last) return;
        record += record_bytes_;
      }
    }
  }

 private:
  struct Chunk {
    std::byte* begin;
    std::byte* end;

    [[nodiscard]] std::span<std::byte> get_block() const { return {begin, round_up(end - begin, kCacheLineBytes)}; }
  };

  [[nodiscard]] std::byte* get_used_end(size_t index) const {
    return index + 1 == chunks_.size() ? end_ : chunks_[index].end;
  }
  /// Starts to load the ids of the chunk, if it exists.
  void prefetch_chunk(size_t index) const;
  void append_chunk(size_t row_count);
  void free_last_chunk();

  std::byte* end_ = nullptr;        // Of the last record.
  std::byte* chunk_end_ = nullptr;  // Of the last chunk.
  size_t record_bytes_;
  size_t row_count_ = 0;
  size_t allocated_bytes_ = 0;
  MemorySource& memory_;
  std::vector<Chunk> chunks_;  // None is empty.
};

}  // namespace chainps
