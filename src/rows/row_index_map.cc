#include "rows/row_index_map.h"

#include <memory>
#include <span>
#include <utility>

#include "rows/prefetch.h"

namespace chainps {
namespace {

constexpr uint64_t kMigrationLoadPercent = 70;
/// One segment migrates per this many insertions, so the last one reaches a load of 76%.
constexpr uint32_t kInsertionsPerMigratedSegment = 512;

}  // namespace

RowIndexMap::~RowIndexMap() {
  for (size_t index = migrated_segment_count_; index < current_.segments.size(); ++index) free_segment(current_, index);
  for (size_t index = 0; index < next_.segments.size(); ++index) free_segment(next_, index);
}

RowIndexMap::Generation RowIndexMap::Generation::plan_successor() const {
  if (bucket_count < kMaxBucketCount) return {.segment_count = 1, .bucket_count = 2 * bucket_count};
  return {.segment_count = segment_count + std::max(segment_count / 2, 1U), .bucket_count = kMaxBucketCount};
}

inline uint64_t RowIndexMap::Generation::count_migrated_segments(uint32_t entry_count) const {
  const uint64_t capacity = uint64_t{segment_count} * bucket_count * kBucketCapacity;
  const uint64_t migration_start = capacity * kMigrationLoadPercent / 100;
  if (entry_count <= migration_start) return 0;
  return std::min<uint64_t>((entry_count - migration_start - 1) / kInsertionsPerMigratedSegment + 1, segment_count);
}

size_t RowIndexMap::compute_allocated_bytes(uint32_t entry_count) {
  if (entry_count == 0) return 0;
  Generation current{.segment_count = 1, .bucket_count = 1};
  while (current.count_migrated_segments(entry_count) == current.segment_count) current = current.plan_successor();
  const Generation next = current.plan_successor();
  const uint64_t migrated_count = current.count_migrated_segments(entry_count);
  const uint64_t next_count = (migrated_count * next.segment_count + current.segment_count - 1) / current.segment_count;
  return ((current.segment_count - migrated_count) * current.bucket_count + next_count * next.bucket_count) *
         sizeof(Bucket);
}

inline void RowIndexMap::count_new_entry() {
  if (current_.count_migrated_segments(++entry_count_) <= migrated_segment_count_) return;
  if (migrated_segment_count_ == 0) start_migration();
  migrate_segment();
}

void RowIndexMap::insert_index(uint64_t id, RowIndex index) {
  if (entry_count_ == 0) append_segment(current_);
  const uint32_t hash = hash_id(id);
  store_entry(get_probe_sequence(hash), hash, index);
  count_new_entry();
}

bool RowIndexMap::try_insert_unique_hash(uint32_t hash, RowIndex index) {
  if (!has_only_buckets()) return false;
  const ProbeSequence probes = get_probe_sequence(hash);
  for (uint32_t distance = 0; distance < probes.bucket_count; ++distance) {
    Bucket& bucket = probes.get_bucket(distance);
    if (bucket.match_slots(hash) != 0) return false;
    if (bucket.is_full()) continue;
    bucket.append_entry(hash, index);
    count_new_entry();
    return true;
  }
  return false;
}

inline void RowIndexMap::store_entry(const ProbeSequence& probes, uint32_t hash, RowIndex index) {
  for (uint32_t distance = 0; distance < probes.bucket_count; ++distance) {
    Bucket& bucket = probes.get_bucket(distance);
    if (!bucket.is_full()) return bucket.append_entry(hash, index);
  }
  overflow_.emplace(hash, index);
}

void RowIndexMap::start_migration() {
  next_ = current_.plan_successor();
  next_.segments.reserve(next_.segment_count);
}

void RowIndexMap::migrate_segment() {
  const size_t source_index = migrated_segment_count_++;
  // The allocated prefix of next_ must cover as much of the hash space as the migrated prefix of current_.
  while (next_.segments.size() * current_.segment_count < (source_index + 1) * next_.segment_count) {
    append_segment(next_);
  }
  const std::span<const Bucket> source(current_.segments[source_index], current_.bucket_count);
  prefetch_bytes(source.data(), source.size_bytes());
  // Loading a bucket just after a store to it stalls, so consecutive entries come from buckets that are far apart.
  constexpr size_t kStride = 37;
  std::array<const Bucket*, kMaxBucketCount> buckets;
  size_t bucket_count = source.size();
  for (size_t index = 0; index < bucket_count; ++index) buckets[index] = &source[index * kStride & (bucket_count - 1)];
  for (uint32_t slot = 0; slot < kBucketCapacity; ++slot) {
    for (const Bucket* bucket : std::span(buckets).first(std::exchange(bucket_count, 0))) {
      buckets[bucket_count] = bucket;
      bucket_count += bucket->hashes[slot] != kEmptyHash ? 1 : 0;
    }
    for (const Bucket* bucket : std::span(buckets).first(bucket_count)) {
      store_entry(next_.get_probe_sequence(bucket->hashes[slot]), bucket->hashes[slot], bucket->indexes[slot]);
    }
  }
  free_segment(current_, source_index);
  if (migrated_segment_count_ == current_.segment_count) {
    current_ = std::exchange(next_, {});
    migrated_segment_count_ = 0;
  }
}

void RowIndexMap::append_segment(Generation& generation) {
  auto* segment = reinterpret_cast<Bucket*>(memory_.allocate(generation.bucket_count * sizeof(Bucket)));
  std::uninitialized_fill_n(segment, generation.bucket_count, Bucket{});
  generation.segments.push_back(segment);
}

void RowIndexMap::free_segment(const Generation& generation, size_t segment_index) {
  memory_.deallocate(reinterpret_cast<std::byte*>(generation.segments[segment_index]),
                     generation.bucket_count * sizeof(Bucket));
}

}  // namespace chainps
