#include "store/row_index_map.h"

#include <memory>
#include <span>
#include <utility>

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

void RowIndexMap::insert_index(uint64_t id, RowIndex index) {
  if (entry_count_++ == 0) append_segment(current_);
  const uint64_t capacity = uint64_t{current_.segment_count} * current_.bucket_count * kBucketCapacity;
  const uint64_t migration_start = capacity * kMigrationLoadPercent / 100;
  if (entry_count_ > migration_start + uint64_t{migrated_segment_count_} * kInsertionsPerMigratedSegment) {
    if (migrated_segment_count_ == 0) start_migration();
    migrate_segment();
  }
  const uint32_t hash = hash_id(id);
  store_entry(get_probe_sequence(hash), hash, index);
}

inline void RowIndexMap::store_entry(const ProbeSequence& probes, uint32_t hash, RowIndex index) {
  for (uint32_t distance = 0; distance < probes.bucket_count; ++distance) {
    Bucket& bucket = probes.get_bucket(distance);
    if (bucket.is_full()) continue;
    const uint32_t slot = std::countr_zero(bucket.match_slots(kEmptyHash));
    bucket.hashes[slot] = hash;
    bucket.indexes[slot] = index;
    return;
  }
  overflow_.emplace(hash, index);
}

void RowIndexMap::start_migration() {
  if (current_.bucket_count < kMaxBucketCount) {
    next_ = {.segment_count = 1, .bucket_count = 2 * current_.bucket_count};
  } else {
    next_ = {.segment_count = current_.segment_count + std::max(current_.segment_count / 2, 1U),
             .bucket_count = kMaxBucketCount};
  }
  next_.segments.reserve(next_.segment_count);
}

void RowIndexMap::migrate_segment() {
  const size_t source_index = migrated_segment_count_++;
  // The allocated prefix of next_ must cover as much of the hash space as the migrated prefix of current_.
  while (next_.segments.size() * current_.segment_count < (source_index + 1) * next_.segment_count) {
    append_segment(next_);
  }
  for (const Bucket& bucket : std::span(current_.segments[source_index], current_.bucket_count)) {
    for (uint32_t slot = 0; slot < kBucketCapacity && bucket.hashes[slot] != kEmptyHash; ++slot) {
      store_entry(next_.get_probe_sequence(bucket.hashes[slot]), bucket.hashes[slot], bucket.indexes[slot]);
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
