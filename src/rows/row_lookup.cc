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

}  // namespace

void RowLookup::add_ids(const RowTable& table, std::span<const uint64_t> ids, size_t accessed_bytes) {
  CHAINPS_CHECK(ids.size() <= get_free_count());
  if (ids.empty()) return;
  const size_t first_index = std::exchange(count_, count_ + ids.size());
  Probe* probe = &probes_[first_index];
  if (!table.row_indexes_.has_only_buckets()) {
    for (const uint64_t id : ids) *probe++ = {.table = &table, .id = id};
    return;
  }
  batched_ |= ~IndexMask{0} >> (kCapacity - ids.size()) << first_index;
  const auto byte_count = static_cast<uint32_t>(std::min(accessed_bytes, kMaxPrefetchBytes));
  for (const uint64_t id : ids) {
    const uint32_t hash = RowIndexMap::hash_id(id);
    const RowIndexMap::Bucket* bucket = &table.row_indexes_.get_bucket(hash, 0);
    __builtin_prefetch(bucket);
    *probe++ = {&table, bucket, id, hash, byte_count};
  }
}

RowLookup::IndexMask RowLookup::match_buckets(IndexMask pending) {
  IndexMask matched = 0;
  IndexMask full = 0;
  for (; pending != 0; pending &= pending - 1) {
    const int index = std::countr_zero(pending);
    const Probe& probe = probes_[index];
    const uint32_t slots = probe.bucket->match_slots(probe.hash);
    // Without a match this is record 0, which exists and stays in the cache.
    std::byte* record = probe.table->rows_.get_record(probe.bucket->get_first_index_or_zero(slots));
    prefetch_bytes(record, probe.prefetch_bytes);
    candidates_[index] = record;
    matched |= IndexMask{slots != 0} << index;
    full |= IndexMask{probe.bucket->is_full()} << index;
  }
  matched_ |= matched;
  return full & ~matched;
}

std::span<float*> RowLookup::find_rows() {
  matched_ = 0;
  IndexMask pending = match_buckets(batched_);
  for (uint32_t distance = 1; pending != 0 && distance <= kMaxBatchedDistance; ++distance) {
    for (IndexMask remaining = pending; remaining != 0; remaining &= remaining - 1) {
      Probe& probe = probes_[std::countr_zero(remaining)];
      probe.bucket = &probe.table->row_indexes_.get_bucket(probe.hash, distance);
      __builtin_prefetch(probe.bucket);
    }
    pending = match_buckets(pending);
  }
  const IndexMask absent = std::exchange(batched_, 0) & ~matched_ & ~pending;
  const size_t count = std::exchange(count_, 0);
  for (size_t index = 0; index < count; ++index) {
    const Probe& probe = probes_[index];
    if ((matched_ >> index & 1) != 0 && read_record_id(candidates_[index]) == probe.id) {
      rows_[index] = get_record_row(candidates_[index]);
    } else {
      rows_[index] = (absent >> index & 1) != 0 ? nullptr : probe.table->find_row(probe.id);
    }
  }
  return {rows_.data(), count};
}

}  // namespace chainps
