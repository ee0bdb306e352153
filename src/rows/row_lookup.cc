#include "rows/row_lookup.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "rows/prefetch.h"

namespace chainps {
namespace {

/// The hardware prefetcher loads the remainder of a longer record.
constexpr size_t kMaxPrefetchBytes = 1024;
/// The few longer probe sequences are followed one id at a time.
constexpr uint32_t kMaxBatchedDistance = 3;

/// Is prefetched in place of a missing record, and so stays in the cache.
alignas(kCacheLineBytes) std::array<std::byte, kMaxPrefetchBytes> placeholder_record;

}  // namespace

void RowLookup::add_ids(const RowTable& table, std::span<const uint64_t> ids, size_t accessed_bytes) {
  CHAINPS_CHECK(ids.size() <= get_free_count());
  Probe* probe = probes_.data() + std::exchange(count_, count_ + ids.size());
  const auto byte_count = static_cast<uint32_t>(std::min(accessed_bytes, kMaxPrefetchBytes));
  for (const uint64_t id : ids) {
    const RingPosition position = table.rows_.get_position(id);
    const IndexBucket* bucket = table.rows_.get_buckets(position).get_home_bucket(position);
    __builtin_prefetch(bucket);
    *probe++ = {&table, bucket, id, static_cast<uint32_t>(position), byte_count};
  }
}

RowLookup::IndexMask RowLookup::match_buckets(IndexMask pending) {
  IndexMask matched = 0;
  IndexMask full = 0;
  for (; pending != 0; pending &= pending - 1) {
    const int index = std::countr_zero(pending);
    const Probe& probe = probes_[index];
    const uint32_t slots = probe.bucket->match_slots(IndexBucket::get_tag(probe.low_position));
    const std::array records{placeholder_record.data(),
                             probe.bucket->get_record(std::countr_zero(slots | 1U << IndexBucket::kSlotCount))};
    candidates_[index] = records[slots != 0 ? 1 : 0];
    prefetch_bytes(candidates_[index], probe.prefetch_bytes);
    matched |= IndexMask{slots != 0} << index;
    full |= IndexMask{probe.bucket->is_full()} << index;
  }
  matched_ |= matched;
  return full & ~matched;
}

std::span<float*> RowLookup::find_rows() {
  const size_t count = std::exchange(count_, 0);
  matched_ = 0;
  IndexMask pending = count == 0 ? 0 : match_buckets(~IndexMask{0} >> (kCapacity - count));
  for (uint32_t distance = 1; pending != 0 && distance <= kMaxBatchedDistance; ++distance) {
    for (IndexMask remaining = pending; remaining != 0; remaining &= remaining - 1) {
      Probe& probe = probes_[std::countr_zero(remaining)];
      const RowStore& rows = probe.table->rows_;
      probe.bucket = rows.get_buckets(rows.get_position(probe.id)).get_next_bucket(probe.bucket);
      __builtin_prefetch(probe.bucket);
    }
    pending = match_buckets(pending);
  }
  const IndexMask absent = ~matched_ & ~pending;
  for (size_t index = 0; index < count; ++index) {
    const Probe& probe = probes_[index];
    std::byte* record = candidates_[index];
    if ((matched_ >> index & 1) != 0 && read_record_id(record) == probe.id &&
        !probe.table->has_expired(record, probe.low_position)) {
      rows_[index] = get_record_row(record);
    } else {
      rows_[index] = (absent >> index & 1) != 0 ? nullptr : probe.table->find_row(probe.id);
    }
  }
  return {rows_.data(), count};
}

}  // namespace chainps
