#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <vector>

#include "base/hash.h"
#include "rows/memory_source.h"
#include "rows/row_array.h"

namespace chainps {

/// A hash table from id to RowIndex that grows without a pause and never holds two copies of itself.
/// An entry has a 32-bit hash instead of the id, so the caller confirms a match against the record.
///
/// Segments divide the hash space evenly, and each is a linear-probing table of cache-line buckets. A single segment
/// doubles until it has kMaxBucketCount buckets. After that the number of segments grows by half at a time.
/// Both generations are in hash order, so the migration is one sequential pass, spread over many insertions, that
/// frees old segments as it allocates new ones.
class RowIndexMap {
 public:
  static constexpr uint32_t kBucketCapacity = 8;
  static constexpr uint32_t kEmptyHash = 0;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<uint32_t, kBucketCapacity> hashes{};  // Slots fill in order.
    std::array<RowIndex, kBucketCapacity> indexes{};

    [[nodiscard]] bool is_full() const { return hashes.back() != kEmptyHash; }

    /// Returns a bit mask of the slots that have `hash`.
    [[nodiscard]] uint32_t match_slots(uint32_t hash) const {
#ifdef __SSE2__
      const auto* halves = reinterpret_cast<const __m128i*>(hashes.data());
      const __m128i pattern = _mm_set1_epi32(static_cast<int>(hash));
      const __m128i words = _mm_packs_epi32(_mm_cmpeq_epi32(halves[0], pattern), _mm_cmpeq_epi32(halves[1], pattern));
      return _mm_movemask_epi8(_mm_packs_epi16(words, _mm_setzero_si128()));
#else
      static constexpr std::array<uint32_t, kBucketCapacity> kSlotBits{1, 2, 4, 8, 16, 32, 64, 128};
      uint32_t slots = 0;
#pragma GCC unroll 2
      for (uint32_t slot = 0; slot < kBucketCapacity; ++slot) {
        slots |= kSlotBits[slot] & -static_cast<uint32_t>(hashes[slot] == hash);
      }
      return slots;
#endif
    }

    void append_entry(uint32_t hash, RowIndex index) {
      const uint32_t slot = std::countr_zero(match_slots(kEmptyHash));
      hashes[slot] = hash;
      indexes[slot] = index;
    }

    /// Returns the index in the first of `slots`, or 0 if there is none, without a branch.
    [[nodiscard]] RowIndex get_first_index_or_zero(uint32_t slots) const {
      return indexes[std::countr_zero(slots | 1U << (kBucketCapacity - 1))] & -static_cast<uint32_t>(slots != 0);
    }
  };

  explicit RowIndexMap(MemorySource& memory) : memory_(memory) {}
  ~RowIndexMap();
  RowIndexMap(const RowIndexMap&) = delete;
  RowIndexMap& operator=(const RowIndexMap&) = delete;

  /// Never kEmptyHash. Ring positions are independent of it, because they add a nonzero offset before mixing.
  static uint32_t hash_id(uint64_t id) { return mix_bits(id) >> 32 | 1; }

  /// Whether the map has entries and all are in buckets. A probe sequence then ends at a bucket that is not full.
  [[nodiscard]] bool has_only_buckets() const { return entry_count_ > 0 && overflow_.empty(); }
  /// Returns a bucket of the probe sequence of `hash`. The map must not be empty.
  [[nodiscard]] const Bucket& get_bucket(uint32_t hash, uint32_t distance) const {
    return get_probe_sequence(hash).get_bucket(distance);
  }

  /// Starts loading the buckets that find_index(id) is likely to read.
  void prefetch_buckets(uint64_t id) const {
    if (entry_count_ == 0) return;
    const ProbeSequence probes = get_probe_sequence(hash_id(id));
    __builtin_prefetch(&probes.get_bucket(0));
    __builtin_prefetch(&probes.get_bucket(1));
  }

  /// Returns an index whose entry has the hash of `id` and for which is_match(index) holds, or kNoRow.
  template <class Predicate>
  [[nodiscard]] RowIndex find_index(uint64_t id, Predicate is_match) const {
    if (entry_count_ == 0) return kNoRow;
    const uint32_t hash = hash_id(id);
    const ProbeSequence probes = get_probe_sequence(hash);
    for (uint32_t distance = 0; distance < probes.bucket_count; ++distance) {
      const Bucket& bucket = probes.get_bucket(distance);
      for (uint32_t slots = bucket.match_slots(hash); slots != 0; slots &= slots - 1) {
        if (const RowIndex index = bucket.indexes[std::countr_zero(slots)]; is_match(index)) return index;
      }
      if (!bucket.is_full()) break;
    }
    for (auto [entry, end] = overflow_.equal_range(hash); entry != end; ++entry) {
      if (is_match(entry->second)) return entry->second;
    }
    return kNoRow;
  }

  /// `id` must be absent.
  void insert_index(uint64_t id, RowIndex index);
  /// Returns find_index(id, is_match). If that is kNoRow it inserts `new_index`, usually without a second probe.
  template <class Predicate>
  RowIndex find_or_insert_index(uint64_t id, RowIndex new_index, Predicate is_match) {
    if (try_insert_unique_hash(hash_id(id), new_index)) return kNoRow;
    const RowIndex index = find_index(id, is_match);
    if (index == kNoRow) insert_index(id, new_index);
    return index;
  }
  /// Returns the memory that a map has allocated when it holds `entry_count` entries.
  [[nodiscard]] static size_t compute_allocated_bytes(uint32_t entry_count);

 private:
  static constexpr uint32_t kMaxBucketCount = 1024;

  struct ProbeSequence {
    Bucket* segment;
    uint32_t bucket_count;
    uint32_t start;

    [[nodiscard]] Bucket& get_bucket(uint32_t distance) const {
      return segment[(start + distance) & (bucket_count - 1)];
    }
  };

  struct Generation {
    std::vector<Bucket*> segments;  // The prefix that is allocated so far.
    uint32_t segment_count = 0;
    uint32_t bucket_count = 0;  // Per segment; a power of two.

    /// Returns the following generation, without segments.
    [[nodiscard]] Generation plan_successor() const;
    /// Returns how many segments have migrated to the successor when the map holds `entry_count` entries.
    [[nodiscard]] uint64_t count_migrated_segments(uint32_t entry_count) const;

    /// Maps `hash` to [0, segment_count), in fixed point with 32 fractional bits.
    [[nodiscard]] uint64_t scale_hash(uint32_t hash) const { return uint64_t{hash} * segment_count; }
    [[nodiscard]] size_t get_segment_index(uint32_t hash) const { return scale_hash(hash) >> 32; }
    [[nodiscard]] ProbeSequence get_probe_sequence(uint32_t hash) const {
      return {segments[get_segment_index(hash)], bucket_count,
              static_cast<uint32_t>(scale_hash(hash) * bucket_count >> 32)};
    }
  };

  [[nodiscard]] ProbeSequence get_probe_sequence(uint32_t hash) const {
    return (current_.get_segment_index(hash) < migrated_segment_count_ ? next_ : current_).get_probe_sequence(hash);
  }

  void store_entry(const ProbeSequence& probes, uint32_t hash, RowIndex index);
  /// Succeeds only if no entry has `hash`.
  bool try_insert_unique_hash(uint32_t hash, RowIndex index);
  /// Migrates a segment if the new count calls for it.
  void count_new_entry();
  void start_migration();
  void migrate_segment();
  void append_segment(Generation& generation);
  void free_segment(const Generation& generation, size_t segment_index);

  uint32_t entry_count_ = 0;
  uint32_t migrated_segment_count_ = 0;  // This prefix of current_ has moved to next_ and is freed.
  Generation current_{.segment_count = 1, .bucket_count = 1};
  Generation next_;  // Has no segments between migrations.
  MemorySource& memory_;
  std::multimap<uint32_t, RowIndex> overflow_;  // By hash: entries that met a full segment, which takes crafted ids.
};

}  // namespace chainps
