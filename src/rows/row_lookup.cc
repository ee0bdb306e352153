#include "rows/row_lookup.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "rows/prefetch.h"

namespace chainps {
namespace {

/// The hardware prefetcher loads the remainder of a longer record, and longer values.
constexpr size_t kMaxPrefetchBytes = 1024;
/// A slice has about this much of records and values. The prefetcher stays one to two slices ahead, which covers the
/// latency of the memory and fits the level 1 cache.
constexpr size_t kSliceBytes = 8 * kKiB;
/// In such a batch, each further round of probes has too few misses to hide their latency, so they start earlier.
constexpr size_t kMaxShortBatchSize = 128;
/// The first line of each record of such runs is loaded at once. For longer runs that is slower.
constexpr size_t kMaxShortRunSize = 8;

/// Is prefetched in place of a missing record, and so stays in the cache.
alignas(kCacheLineBytes) std::array<std::byte, kMaxPrefetchBytes> placeholder_record;

}  // namespace

void RowLookup::add_run(const RowTable& table, std::span<const uint64_t> ids, size_t accessed_bytes, RowValues values) {
  CHAINPS_CHECK(!ids.empty() && ids.size() <= get_free_count());
  prefetch_bytes(&table, sizeof(table));
  prefetch_bytes(ids.data(), ids.size_bytes());
  // The first values load while the buckets do, which matters if the batch is short.
  if (count_ == 0 && values.stride > 0) prefetch_bytes(values.data, std::min(ids.size() * values.stride, kSliceBytes));
  const uint32_t value_bytes = values.stride <= kMaxPrefetchBytes ? values.stride : 0;
  prefetch_runs_[run_count_] = {values.data, static_cast<uint32_t>(ids.size()), values.stride,
                                static_cast<uint32_t>(std::min(accessed_bytes, kMaxPrefetchBytes)), value_bytes};
  runs_[run_count_++] = {&table, ids.data(), ids.size(), count_};
  count_ += ids.size();
}

void RowLookup::find_home_buckets() {
  const std::span runs(runs_.data(), run_count_);
  // add_run() has only prefetched the tables, because reading one there would wait for it.
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    Run& run = runs[run_index];
    RowPrefetcher::Run& prefetched = prefetch_runs_[run_index];
    const RowStore& rows = run.table->rows_;
    rows.prefetch_directory(run.ids[0]);
    prefetched.record_bytes = static_cast<uint32_t>(std::min<size_t>(prefetched.record_bytes, rows.get_record_bytes()));
    run.slice_row_count = std::min(
        kSliceBytes >> (std::bit_width(prefetched.record_bytes + prefetched.value_bytes) - 1), kMaxSliceRowCount);
    run.layout_version = rows.get_layout_version();
  }
  for (const Run run : runs) {
    const RowStore& rows = run.table->rows_;
    for (size_t index = 0; index < run.id_count; ++index) {
      const RingPosition position = rows.get_position(run.ids[index]);
      const IndexBucket* bucket = rows.get_buckets(position).get_home_bucket(position);
      __builtin_prefetch(bucket);
      buckets_[run.offset + index] = bucket;
      low_positions_[run.offset + index] = static_cast<uint32_t>(position);
    }
  }
}

inline bool RowLookup::match_bucket(size_t index) {
  const IndexBucket& bucket = *buckets_[index];
  const uint32_t slots = bucket.match_slots(IndexBucket::get_tag(low_positions_[index]));
  const std::array records{placeholder_record.data(),
                           bucket.get_record(std::countr_zero(slots | 1U << IndexBucket::kSlotCount))};
  const bool is_full = bucket.is_full();
  candidates_[index] = records[slots != 0 ? 1 : 0];
  const bool continues = (slots | uint32_t{!is_full}) == 0;
  if (count_ <= kMaxShortBatchSize) {
    const IndexBucket* next = &bucket + (continues ? 1 : 0);
    __builtin_prefetch(next);
    __builtin_prefetch(next + (continues ? 1 : 0));
  }
  return continues;
}

void RowLookup::find_candidates(RowPrefetcher& prefetcher) {
  if (count_ == 0) return;
  find_home_buckets();
  std::array<Probe, kCapacity> pending;
  size_t pending_count = 0;
  const size_t initial_prefetch_count = 2 * runs_[0].slice_row_count;
  const bool has_short_runs = count_ <= kMaxShortRunSize * run_count_;
  for (size_t run_index = 0; run_index < run_count_; ++run_index) {
    const Run& run = runs_[run_index];
    for (size_t index = run.offset, end = run.offset + run.id_count; index < end; ++index) {
      pending[pending_count] = {static_cast<uint16_t>(index), static_cast<uint16_t>(run_index)};
      pending_count += match_bucket(index) ? 1 : 0;
      if (index < initial_prefetch_count) {
        prefetcher.prefetch_next_row();
      } else if (has_short_runs) {
        __builtin_prefetch(candidates_[index]);
      }
    }
  }

  while (pending_count > 0) {
    const std::span probes(pending.data(), std::exchange(pending_count, 0));
    for (const auto [index, run_index] : probes) {
      const Run& run = runs_[run_index];
      const RowStore& rows = run.table->rows_;
      buckets_[index] =
          rows.get_buckets(rows.get_position(run.ids[index - run.offset])).get_next_bucket(buckets_[index]);
      __builtin_prefetch(buckets_[index]);
    }
    for (const Probe probe : probes) {
      pending[pending_count] = probe;
      pending_count += match_bucket(probe.index) ? 1 : 0;
      if (probe.index < prefetcher.get_row_count()) {
        prefetch_bytes(candidates_[probe.index], prefetch_runs_[probe.run_index].record_bytes);
      }
    }
  }
}

void RowLookup::confirm_slice(const Run& run, size_t first_index, size_t id_count, RowPrefetcher& prefetcher) {
  const std::span ids(run.ids + first_index, id_count);
  const size_t offset = run.offset + first_index;
  // Not every visitor advances the prefetcher.
  const size_t min_prefetched_count = std::min(count_, offset + ids.size() + run.slice_row_count);
  while (prefetcher.get_row_count() < min_prefetched_count) prefetcher.prefetch_next_row();

  const RowTable& table = *run.table;
  // Invariant: no candidate is read after a record of its store has moved.
  const bool are_candidates_valid = table.rows_.get_layout_version() == run.layout_version;
  for (size_t index = 0; index < ids.size(); ++index) {
    std::byte* record = candidates_[offset + index];
    if (record == placeholder_record.data()) {
      rows_[index] = nullptr;
    } else if (are_candidates_valid && read_record_id(record) == ids[index] &&
               !table.may_have_expired(record, low_positions_[offset + index])) {
      rows_[index] = get_record_row(record);
    } else {
      rows_[index] = table.find_row(ids[index]);
    }
  }
}

}  // namespace chainps
