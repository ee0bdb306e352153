#include "store/row_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "store/optimizer_step.h"

namespace chainps {
namespace {

constexpr size_t kBatchSize = 32;
constexpr size_t kImportPrefetchDistance = 16;
/// The hardware prefetcher loads the remainder of a longer record.
constexpr size_t kMaxPrefetchBytes = 1024;

using RowBatch = std::span<float* const>;

void prefetch_bytes(const std::byte* bytes, size_t byte_count) {
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);  // An unaligned record can end in one more line.
}

constexpr auto kSkipMissingRow = [](uint64_t /*id*/) -> float* { return nullptr; };

}  // namespace

RowTable::RowTable(TableSpec spec, MemorySource& memory)
    : row_indexes_(memory),
      rows_(sizeof(uint64_t) + (spec.dim + get_state_dim(spec)) * sizeof(float), memory),
      initializer_(spec),
      spec_(std::move(spec)) {}

inline float* RowTable::find_row(uint64_t id) const {
  const auto has_id = [&](RowIndex index) { return read_record_id(rows_.get_record(index)) == id; };
  const RowIndex index = row_indexes_.find_index(id, has_id);
  return index == kNoRow ? nullptr : get_record_row(rows_.get_record(index));
}

float* RowTable::append_row(uint64_t id) {
  row_indexes_.insert_index(id, rows_.get_row_count());
  return get_record_row(rows_.append_record(id));
}

inline std::byte* RowTable::prefetch_candidate(uint64_t id, size_t accessed_bytes) const {
  const RowIndex row_index = row_indexes_.find_index(id, [](RowIndex) { return true; });
  if (row_index == kNoRow) return nullptr;
  std::byte* candidate = rows_.get_record(row_index);
  prefetch_bytes(candidate, std::min(accessed_bytes, kMaxPrefetchBytes));
  return candidate;
}

[[gnu::flatten]] void RowTable::prefetch_buckets(std::span<const uint64_t> ids) const {
  for (const uint64_t id : ids) row_indexes_.prefetch_buckets(id);
}

[[gnu::flatten]] void RowTable::prefetch_records(std::span<const uint64_t> ids) const {
  for (const uint64_t id : ids) prefetch_candidate(id, get_record_bytes());
}

/// Resolves `ids`, and calls process_batch(first_index, rows) for consecutive batches.
/// on_missing(id) supplies the row, or null, of an id that has none.
///
/// A lookup is two dependent cache misses, the bucket and the first `accessed_bytes` of the record. Issuing each kind
/// for a whole batch overlaps them.
template <class OnMissing, class ProcessBatch>
[[gnu::flatten]] void RowTable::visit_rows(std::span<const uint64_t> ids, size_t accessed_bytes, OnMissing on_missing,
                                           ProcessBatch process_batch) const {
  prefetch_buckets(ids.first(std::min(ids.size(), kBatchSize)));
  std::array<std::byte*, kBatchSize> candidates;
  std::array<float*, kBatchSize> batch;
  for (size_t first = 0; first < ids.size(); first += kBatchSize) {
    const size_t end = std::min(first + kBatchSize, ids.size());
    for (size_t index = first; index < end; ++index) {
      if (index + kBatchSize < ids.size()) row_indexes_.prefetch_buckets(ids[index + kBatchSize]);
      candidates[index - first] = prefetch_candidate(ids[index], accessed_bytes);
    }
    for (size_t index = first; index < end; ++index) {
      const uint64_t id = ids[index];
      std::byte* candidate = candidates[index - first];
      // The second lookup resolves hash collisions, and finds a row that this batch has created.
      float* row = candidate != nullptr && read_record_id(candidate) == id ? get_record_row(candidate) : find_row(id);
      batch[index - first] = row != nullptr ? row : on_missing(id);
    }
    process_batch(first, RowBatch(batch.data(), end - first));
  }
}

void RowTable::read_rows(std::span<const uint64_t> ids, float* values) const {
  const size_t dim = spec_.dim;
  const size_t accessed_bytes = sizeof(uint64_t) + dim * sizeof(float);
  visit_rows(ids, accessed_bytes, kSkipMissingRow, [&](size_t index, RowBatch rows) {
    for (const float* row : rows) {
      if (row != nullptr) {
        std::copy_n(row, dim, values + index * dim);
      } else {
        initializer_.fill_values(ids[index], values + index * dim);
      }
      ++index;
    }
  });
}

void RowTable::read_states(std::span<const uint64_t> ids, float* states) const {
  const size_t state_dim = get_state_dim(spec_);
  for (const uint64_t id : ids) {
    if (const float* row = find_row(id)) {
      std::copy_n(row + spec_.dim, state_dim, states);
    } else {
      initializer_.fill_state(states);
    }
    states += state_dim;
  }
}

bool RowTable::contains_rows(std::span<const uint64_t> ids) const {
  return std::ranges::all_of(ids, [this](uint64_t id) { return find_row(id) != nullptr; });
}

std::vector<uint64_t> RowTable::list_missing_ids(std::span<const uint64_t> ids) const {
  std::vector<uint64_t> missing_ids;
  const auto record_id = [&](uint64_t id) -> float* {
    missing_ids.push_back(id);
    return nullptr;
  };
  visit_rows(ids, sizeof(uint64_t), record_id, [](size_t /*index*/, RowBatch /*rows*/) {});
  return missing_ids;
}

size_t RowTable::compute_allocated_bytes(uint64_t row_count) const {
  const RowIndex possible_count = std::min<uint64_t>(row_count, kNoRow);
  return rows_.compute_allocated_bytes(possible_count) + RowIndexMap::compute_allocated_bytes(possible_count);
}

size_t RowTable::compute_growth_bytes(uint64_t new_row_count) const {
  return compute_allocated_bytes(get_row_count() + new_row_count) - compute_allocated_bytes(get_row_count());
}

void RowTable::apply_gradients(std::span<const uint64_t> ids, const float* gradients, float learning_rate,
                               MissingRows missing) {
  const auto create_row = [&](uint64_t id) -> float* {
    if (missing == MissingRows::kSkip) return nullptr;
    float* row = append_row(id);
    initializer_.fill_values(id, row);
    initializer_.fill_state(row + spec_.dim);
    return row;
  };
  visit_rows(ids, get_record_bytes(), create_row, [&](size_t index, RowBatch rows) {
    apply_optimizer_steps(spec_.optimizer, learning_rate, spec_.dim, rows, gradients + index * spec_.dim);
  });
}

void RowTable::assign_rows(std::span<const uint64_t> ids, const float* values, MissingRows missing) {
  const auto create_row = [&](uint64_t id) { return missing == MissingRows::kSkip ? nullptr : append_row(id); };
  visit_rows(ids, get_record_bytes(), create_row, [&](size_t index, RowBatch rows) {
    for (float* row : rows) {
      if (row != nullptr) {
        std::copy_n(values + index * spec_.dim, spec_.dim, row);
        initializer_.fill_state(row + spec_.dim);
        prepare_warm_start(spec_, row + spec_.dim);
      }
      ++index;
    }
  });
}

void RowTable::reset_states(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) {
    if (float* row = find_row(id)) initializer_.fill_state(row + spec_.dim);
  }
}

void RowTable::assign_states(std::span<const uint64_t> ids, const float* states, MissingRows missing) {
  const size_t state_dim = get_state_dim(spec_);
  for (const uint64_t id : ids) {
    float* row = find_row(id);
    if (row == nullptr && missing == MissingRows::kCreate) {
      row = append_row(id);
      initializer_.fill_values(id, row);
    }
    if (row != nullptr) std::copy_n(states, state_dim, row + spec_.dim);
    states += state_dim;
  }
}

void RowTable::export_records(uint64_t first_row_index, size_t row_count, std::byte* records) const {
  CHAINPS_CHECK(first_row_index <= get_row_count() && row_count <= get_row_count() - first_row_index);
  rows_.copy_records(static_cast<RowIndex>(first_row_index), row_count, records);
}

void RowTable::import_records(std::span<const std::byte> records) {
  const size_t record_bytes = get_record_bytes();
  const size_t row_bytes = record_bytes - sizeof(uint64_t);
  CHAINPS_CHECK(records.size() % record_bytes == 0);
  // New records are written sequentially, so only the buckets need prefetching, and copying overlaps their misses.
  for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
    const size_t prefetch_offset = offset + kImportPrefetchDistance * record_bytes;
    if (prefetch_offset < records.size()) row_indexes_.prefetch_buckets(read_record_id(&records[prefetch_offset]));
    const uint64_t id = read_record_id(&records[offset]);
    float* row = find_row(id);
    std::memcpy(row != nullptr ? row : append_row(id), &records[offset + sizeof(id)], row_bytes);
  }
}

}  // namespace chainps
