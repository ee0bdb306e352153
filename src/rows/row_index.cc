#include "rows/row_index.h"

#include <memory>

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
  used_slot_count_ = 0;
}

void RowIndex::erase_entry(BucketSpan::Slot slot) {
  // Invariant: a bucket that was ever full stays full, because a probe sequence may pass through it.
  const bool is_full = slot.bucket->is_full();
  get_mutable(slot.bucket).tags[slot.index] = is_full ? IndexBucket::kTombstoneTag : IndexBucket::kEmptyTag;
  used_slot_count_ -= is_full ? 0 : 1;
}

}  // namespace chainps
