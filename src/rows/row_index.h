#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "ring/arc.h"
#include "rows/memory_source.h"
#include "rows/record.h"

namespace chainps {

/// Linux maps nothing above 48 bits unless a program asks for it.
inline constexpr uint32_t kAddressBits = 48;
inline constexpr uint64_t kAddressMask = (uint64_t{1} << kAddressBits) - 1;

/// One cache line of a RowIndex. A slot has a record's address and 15 bits of its position, so the caller confirms a
/// match against the record's id.
struct alignas(kCacheLineBytes) IndexBucket {
  static constexpr uint32_t kSlotCount = 8;
  static constexpr uint32_t kAddressBytes = kAddressBits / 8;
  static constexpr uint16_t kEmptyTag = 0;
  static constexpr uint16_t kTombstoneTag = 1;

  std::array<std::byte, size_t{kSlotCount} * kAddressBytes> addresses{};
  std::array<uint16_t, kSlotCount> tags{};

  static uint16_t get_tag(RingPosition position) { return static_cast<uint16_t>(position) | 2U; }

  /// Returns a bit mask of the slots that have `tag`.
  [[nodiscard]] uint32_t match_slots(uint16_t tag) const {
#ifdef __SSE2__
    // With _mm_set1_epi16(), GCC may spill 16 bits and reload 32. That load waits until all earlier stores have left
    // the core, including those that miss the cache.
    const __m128i pattern = _mm_set1_epi32(static_cast<int32_t>(tag * 0x10001U));
    const __m128i words = _mm_cmpeq_epi16(*reinterpret_cast<const __m128i*>(tags.data()), pattern);
    return _mm_movemask_epi8(_mm_packs_epi16(words, _mm_setzero_si128()));
#else
    uint32_t slots = 0;
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) slots |= uint32_t{tags[slot] == tag} << slot;
    return slots;
#endif
  }

  /// A probe sequence continues past a full bucket.
  [[nodiscard]] bool is_full() const { return match_slots(kEmptyTag) == 0; }

  /// The result for slot kSlotCount is meaningless, but may be computed.
  [[nodiscard]] std::byte* get_record(uint32_t slot) const {
    uintptr_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(this) + size_t{slot} * kAddressBytes, sizeof(word));
    return std::bit_cast<std::byte*>(word & kAddressMask);
  }

  void set_record(uint32_t slot, const std::byte* record) {
    const auto address = std::bit_cast<uintptr_t>(record);
    const auto low_bits = static_cast<uint32_t>(address);
    const auto high_bits = static_cast<uint16_t>(address >> 32);
    std::memcpy(&addresses[size_t{slot} * kAddressBytes], &low_bits, sizeof(low_bits));
    std::memcpy(&addresses[size_t{slot} * kAddressBytes + sizeof(low_bits)], &high_bits, sizeof(high_bits));
  }
};
static_assert(sizeof(IndexBucket) == kCacheLineBytes);

/// The buckets of a RowIndex, which are probed linearly. At least one is not full.
struct BucketSpan {
  const IndexBucket* buckets;
  uint32_t count;

  /// A partition's positions share their high bits, so the low ones select the bucket.
  [[nodiscard]] uint32_t get_home_index(RingPosition position) const {
    return static_cast<uint32_t>(uint64_t{static_cast<uint32_t>(position)} * count >> 32);
  }
  [[nodiscard]] const IndexBucket* get_home_bucket(RingPosition position) const {
    return buckets + get_home_index(position);
  }
  [[nodiscard]] const IndexBucket* get_next_bucket(const IndexBucket* bucket) const {
    return bucket + 1 == buckets + count ? buckets : bucket + 1;
  }

  struct Slot {
    const IndexBucket* bucket = nullptr;
    uint32_t index = IndexBucket::kSlotCount;

    /// If false, `bucket` is the one that would take the id.
    [[nodiscard]] bool is_found() const { return index < IndexBucket::kSlotCount; }
  };

  [[nodiscard]] Slot find_slot(RingPosition position, uint64_t id) const {
    return find_slot_from(get_home_bucket(position), position, id);
  }
  /// Continues a probe sequence at `bucket`.
  [[nodiscard]] Slot find_slot_from(const IndexBucket* bucket, RingPosition position, uint64_t id) const {
    for (;; bucket = get_next_bucket(bucket)) {
      for (uint32_t slots = bucket->match_slots(IndexBucket::get_tag(position)); slots != 0; slots &= slots - 1) {
        const uint32_t index = std::countr_zero(slots);
        if (read_record_id(bucket->get_record(index)) == id) return {bucket, index};
      }
      if (!bucket->is_full()) return {bucket};
    }
  }

  [[nodiscard]] std::byte* find_record(RingPosition position, uint64_t id) const {
    const Slot slot = find_slot(position, id);
    return slot.is_found() ? slot.bucket->get_record(slot.index) : nullptr;
  }
};

struct PositionedRecord {
  RingPosition position;
  std::byte* record;
};

/// The hash table of one partition, from id to record. It has a fixed size: its owner resets and refills it.
class RowIndex {
 public:
  explicit RowIndex(MemorySource& memory) : memory_(memory) {}
  ~RowIndex() { reset_buckets(0); }
  RowIndex(const RowIndex&) = delete;
  RowIndex& operator=(const RowIndex&) = delete;

  /// Returns the memory per entry, averaged over the loads between two resets.
  static constexpr double get_mean_entry_bytes() { return 8 * 200.0 / (kInitialLoadPercent + kMaxLoadPercent); }

  [[nodiscard]] BucketSpan get_buckets() const {
    return bucket_count_ > 0 ? BucketSpan{buckets_, bucket_count_} : BucketSpan{&kEmptyBucket, 1};
  }
  [[nodiscard]] size_t get_allocated_bytes() const { return bucket_count_ * sizeof(IndexBucket); }
  /// The number of entries and tombstones at the maximum load.
  [[nodiscard]] size_t get_capacity() const { return kMaxLoadPercent * bucket_count_ * IndexBucket::kSlotCount / 100; }
  [[nodiscard]] bool has_room() const { return free_slot_count_ > 0; }
  /// Whether a reset for `entry_count` entries would free over half of the memory.
  [[nodiscard]] bool is_oversized(size_t entry_count) const {
    return 2 * compute_bucket_count(entry_count) < bucket_count_;
  }

  /// Removes all entries, and makes room for `entry_count` and some more.
  void reset_buckets(size_t entry_count);

  /// Returns the argument of reset_buckets() with which `entry_count` entries reach the mean load.
  static size_t scale_to_mean_load(size_t entry_count) {
    return entry_count * 2 * kInitialLoadPercent / (kInitialLoadPercent + kMaxLoadPercent);
  }

  /// Returns what to add to the argument of reset_buckets() for a capacity of twice `entry_count`.
  static size_t get_doubling_margin(size_t entry_count) {
    return entry_count * (2 * kInitialLoadPercent - kMaxLoadPercent) / kMaxLoadPercent;
  }

  /// The id must be absent, and has_room() true. `bucket` is the first of its probe sequence that is not full.
  void insert_entry(const IndexBucket* bucket, RingPosition position, const std::byte* record) {
    const uint32_t slot = std::countr_zero(bucket->match_slots(IndexBucket::kEmptyTag));
    --free_slot_count_;
    get_mutable(bucket).tags[slot] = IndexBucket::get_tag(position);
    get_mutable(bucket).set_record(slot, record);
  }
  /// Inserts `records` just after reset_buckets().
  void fill_buckets(std::span<const PositionedRecord> records);

  void erase_entry(BucketSpan::Slot slot);
  void move_entry(BucketSpan::Slot slot, const std::byte* record) {
    get_mutable(slot.bucket).set_record(slot.index, record);
  }

 private:
  static constexpr size_t kInitialLoadPercent = 54;
  static constexpr size_t kMaxLoadPercent = 78;
  static constexpr IndexBucket kEmptyBucket{};

  static size_t compute_bucket_count(size_t entry_count);
  IndexBucket& get_mutable(const IndexBucket* bucket) { return buckets_[bucket - buckets_]; }

  MemorySource& memory_;
  IndexBucket* buckets_ = nullptr;
  uint32_t bucket_count_ = 0;
  uint32_t free_slot_count_ = 0;  // Up to the maximum load, in which tombstones count.
};

}  // namespace chainps
