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
/// The hardware prefetcher loads the remainder of a longer row.
constexpr size_t kMaxPrefetchBytes = 1024;

using RowBatch = std::span<float* const>;

void prefetch_row(const float* row, size_t byte_count) {
  const auto* bytes = reinterpret_cast<const std::byte*>(row);
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);  // An unaligned row can end in one more line.
}

auto make_id_getter(std::span<const uint64_t> ids) {
  return [ids](size_t index) { return ids[index]; };
}

constexpr auto kSkipMissingRow = [](uint64_t /*id*/) -> float* { return nullptr; };

}  // namespace

RowTable::RowTable(TableSpec spec, MemorySource& memory)
    : row_indexes_(memory),
      rows_((spec.dim + get_state_dim(spec)) * sizeof(float), memory),
      initializer_(spec),
      spec_(std::move(spec)) {}

inline float* RowTable::find_row(uint64_t id) const {
  const RowIndex index = row_indexes_.find_index(id);
  return index == kNoRow ? nullptr : rows_.get_row(index);
}

float* RowTable::append_row(uint64_t id) {
  row_indexes_.insert_index(id, rows_.get_row_count());
  return rows_.append_row(id);
}

/// Resolves get_id(0) to get_id(id_count - 1), and calls process_batch(first_index, rows) for consecutive batches.
/// on_missing(id) supplies the row, or null, of an id that has none.
///
/// A lookup is two dependent cache misses, the bucket and the row. Issuing each kind for a whole batch overlaps them.
template <class GetId, class OnMissing, class ProcessBatch>
[[gnu::flatten]] void RowTable::visit_rows(size_t id_count, size_t accessed_bytes, GetId get_id, OnMissing on_missing,
                                           ProcessBatch process_batch) const {
  const size_t prefetch_bytes = std::min(accessed_bytes, kMaxPrefetchBytes);
  for (size_t index = 0; index < std::min(id_count, kBatchSize); ++index) row_indexes_.prefetch_buckets(get_id(index));
  std::array<float*, kBatchSize> batch;
  for (size_t first = 0; first < id_count; first += kBatchSize) {
    const size_t end = std::min(first + kBatchSize, id_count);
    for (size_t index = first; index < end; ++index) {
      if (index + kBatchSize < id_count) row_indexes_.prefetch_buckets(get_id(index + kBatchSize));
      const uint64_t id = get_id(index);
      float* row = find_row(id);
      if (row == nullptr) row = on_missing(id);
      if (row != nullptr) prefetch_row(row, prefetch_bytes);
      batch[index - first] = row;
    }
    process_batch(first, RowBatch(batch.data(), end - first));
  }
}

void RowTable::read_rows(std::span<const uint64_t> ids, float* values) const {
  const size_t dim = spec_.dim;
  visit_rows(ids.size(), dim * sizeof(float), make_id_getter(ids), kSkipMissingRow, [&](size_t index, RowBatch rows) {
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

void RowTable::apply_gradients(std::span<const uint64_t> ids, const float* gradients, float learning_rate,
                               MissingRows missing) {
  const auto create_row = [&](uint64_t id) -> float* {
    if (missing == MissingRows::kSkip) return nullptr;
    float* row = append_row(id);
    initializer_.fill_values(id, row);
    initializer_.fill_state(row + spec_.dim);
    return row;
  };
  visit_rows(ids.size(), rows_.get_row_bytes(), make_id_getter(ids), create_row, [&](size_t index, RowBatch rows) {
    apply_optimizer_steps(spec_.optimizer, learning_rate, spec_.dim, rows, gradients + index * spec_.dim);
  });
}

void RowTable::assign_rows(std::span<const uint64_t> ids, const float* values, MissingRows missing) {
  const auto create_row = [&](uint64_t id) { return missing == MissingRows::kSkip ? nullptr : append_row(id); };
  visit_rows(ids.size(), rows_.get_row_bytes(), make_id_getter(ids), create_row, [&](size_t index, RowBatch rows) {
    for (float* row : rows) {
      if (row != nullptr) {
        std::copy_n(values + index * spec_.dim, spec_.dim, row);
        initializer_.fill_state(row + spec_.dim);
      }
      ++index;
    }
  });
}

void RowTable::export_records(uint64_t first_row_index, size_t row_count, std::byte* records) const {
  CHAINPS_CHECK(first_row_index <= get_row_count() && row_count <= get_row_count() - first_row_index);
  for (auto index = static_cast<RowIndex>(first_row_index); index < first_row_index + row_count; ++index) {
    const uint64_t id = rows_.get_id(index);
    std::memcpy(records, &id, sizeof(id));
    std::memcpy(records + sizeof(id), rows_.get_row(index), rows_.get_row_bytes());
    records += get_record_bytes();
  }
}

void RowTable::import_records(std::span<const std::byte> records) {
  const size_t record_bytes = get_record_bytes();
  const size_t row_bytes = rows_.get_row_bytes();
  CHAINPS_CHECK(records.size() % record_bytes == 0);
  const auto get_id = [&](size_t index) {
    uint64_t id = 0;
    std::memcpy(&id, &records[index * record_bytes], sizeof(id));
    return id;
  };
  const auto create_row = [&](uint64_t id) { return append_row(id); };
  visit_rows(records.size() / record_bytes, row_bytes, get_id, create_row, [&](size_t index, RowBatch rows) {
    for (float* row : rows) std::memcpy(row, &records[index++ * record_bytes + sizeof(uint64_t)], row_bytes);
  });
}

}  // namespace chainps
