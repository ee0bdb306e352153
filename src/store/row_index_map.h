#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "base/hash.h"
#include "store/memory_source.h"
#include "store/row_array.h"

namespace chainps {

/// A hash table from id to RowIndex that grows without a pause and never holds two copies of itself.
///
/// Segments divide the hash space evenly, and each is a linear-probing table of cache-line buckets. A single segment
/// doubles until it has kMaxBucketCount buckets. After that the number of segments grows by a quarter at a time.
/// Both generations are in hash order, so the migration is one sequential pass, spread over many insertions, that
/// frees old segments as it allocates new ones.
class RowIndexMap {
 public:
  explicit RowIndexMap(MemorySource& memory) : memory_(memory) {}
  ~RowIndexMap();
  RowIndexMap(const RowIndexMap&) = delete;
  RowIndexMap& operator=(const RowIndexMap&) = delete;

  /// Starts loading the buckets that find_index(id) is likely to read.
  void prefetch_buckets(uint64_t id) const {
    if (entry_count_ == 0) return;
    const ProbeSequence probes = get_probe_sequence(hash_id(id));
    __builtin_prefetch(&probes.get_bucket(0));
    __builtin_prefetch(&probes.get_bucket(1));
  }

  /// Returns kNoRow if `id` is absent.
  [[nodiscard]] RowIndex find_index(uint64_t id) const {
    if (entry_count_ == 0) return kNoRow;
    const uint64_t hash = hash_id(id);
    const ProbeSequence probes = get_probe_sequence(hash);
    for (uint32_t distance = 0; distance < probes.bucket_count; ++distance) {
      const Bucket& bucket = probes.get_bucket(distance);
      if (const RowIndex index = bucket.find_index(hash); index != kNoRow) return index;
      if (bucket.entry_count < kBucketCapacity) break;
    }
    const auto entry = overflow_.find(hash);
    return entry == overflow_.end() ? kNoRow : entry->second;
  }

  /// `id` must be absent.
  void insert_index(uint64_t id, RowIndex index);

 private:
  static constexpr uint32_t kBucketCapacity = 5;
  static constexpr uint32_t kMaxBucketCount = 1024;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<uint64_t, kBucketCapacity> hashes{};
    std::array<RowIndex, kBucketCapacity> indexes{kNoRow, kNoRow, kNoRow, kNoRow, kNoRow};
    uint32_t entry_count = 0;

    /// Branch-free, because the matching slot is unpredictable. kNoRow is the identity of bitwise AND.
    [[nodiscard]] RowIndex find_index(uint64_t hash) const {
      RowIndex index = kNoRow;
      for (uint32_t slot = 0; slot < kBucketCapacity; ++slot) {
        index &= indexes[slot] | -static_cast<RowIndex>(hashes[slot] != hash);
      }
      return index;
    }
  };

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

    /// Maps `hash` to [0, segment_count), in fixed point with 32 fractional bits.
    [[nodiscard]] uint64_t scale_hash(uint64_t hash) const { return (hash >> 32) * segment_count; }
    [[nodiscard]] size_t get_segment_index(uint64_t hash) const { return scale_hash(hash) >> 32; }
    [[nodiscard]] ProbeSequence get_probe_sequence(uint64_t hash) const {
      return {segments[get_segment_index(hash)], bucket_count,
              static_cast<uint32_t>(scale_hash(hash) * bucket_count >> 32)};
    }
  };

  /// A bijection, so equal hashes mean equal ids. Ring positions add a nonzero offset to the id before mixing it,
  /// which makes them independent of this hash.
  static uint64_t hash_id(uint64_t id) { return mix_bits(id); }

  [[nodiscard]] ProbeSequence get_probe_sequence(uint64_t hash) const {
    return (current_.get_segment_index(hash) < migrated_segment_count_ ? next_ : current_).get_probe_sequence(hash);
  }

  void store_entry(const ProbeSequence& probes, uint64_t hash, RowIndex index);
  void start_migration();
  void migrate_segment();
  void append_segment(Generation& generation);
  void free_segment(const Generation& generation, size_t segment_index);

  uint32_t entry_count_ = 0;
  uint32_t migrated_segment_count_ = 0;  // This prefix of current_ has moved to next_ and is freed.
  Generation current_{.segment_count = 1, .bucket_count = 1};
  Generation next_;  // Has no segments between migrations.
  MemorySource& memory_;
  std::map<uint64_t, RowIndex> overflow_;  // By hash: entries that met a full segment, which takes crafted ids.
};

}  // namespace chainps
