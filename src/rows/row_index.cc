#include "rows/row_index.h"

#include <memory>
#include <vector>

namespace chainps {

size_t RowIndex::compute_bucket_count(size_t entry_count) {
  constexpr size_t kDivisor = kInitialLoadPercent * IndexBucket::kSlotCount;
  return (100 * entry_count + kDivisor - 1) / kDivisor;
}

void RowIndex::reset_buckets(size_t entry_count) {
  const size_t bucket_count = compute_bucket_count(entry_count);
  // Under steady churn the size hardly changes, and new sizes would only fragment the memory.
  if (bucket_count > bucket_count_ || bucket_count < bucket_count_ - bucket_count_ / 8) {
    if (bucket_count_ > 0) memory_.deallocate(reinterpret_cast<std::byte*>(buckets_), get_allocated_bytes());
    bucket_count_ = static_cast<uint32_t>(bucket_count);
    buckets_ = bucket_count > 0 ? reinterpret_cast<IndexBucket*>(memory_.allocate(get_allocated_bytes())) : nullptr;
  }
  std::uninitialized_fill_n(buckets_, bucket_count_, IndexBucket{});
  free_slot_count_ = static_cast<uint32_t>(get_capacity());
}

void RowIndex::fill_buckets(std::span<const PositionedRecord> records) {
  // Each load waits for the addresses of earlier stores. These counts, which fit the level 1 cache, yield them sooner
  // than the buckets' tags do.
  std::vector<uint8_t> entry_counts(bucket_count_);
  uint8_t* const counts = entry_counts.data();
  IndexBucket* const buckets = buckets_;
  const BucketSpan span = get_buckets();
  for (const auto [position, record] : records) {
    uint32_t index = span.get_home_index(position);
    while (counts[index] == IndexBucket::kSlotCount) index = index + 1 == span.count ? 0 : index + 1;
    const uint32_t slot = counts[index]++;
    buckets[index].tags[slot] = IndexBucket::get_tag(position);
    buckets[index].set_record(slot, record);
  }
  free_slot_count_ -= static_cast<uint32_t>(records.size());
}

void RowIndex::erase_entry(BucketSpan::Slot slot) {
  // Invariant: a bucket that was ever full stays full, because a probe sequence may pass through it.
  const bool is_full = slot.bucket->is_full();
  get_mutable(slot.bucket).tags[slot.index] = is_full ? IndexBucket::kTombstoneTag : IndexBucket::kEmptyTag;
  free_slot_count_ += is_full ? 0 : 1;
}

}  // namespace chainps
