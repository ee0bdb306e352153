#include "rows/row_table.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "rows/optimizer_step.h"
#include "rows/row_lookup.h"

namespace chainps {
namespace {

constexpr size_t kImportPrefetchDistance = 16;

}  // namespace

RowTable::RowTable(TableSpec spec, MemorySource& memory)
    : row_indexes_(memory),
      rows_(sizeof(uint64_t) + (spec.dim + get_state_dim(spec)) * sizeof(float), memory),
      initializer_(spec),
      spec_(std::move(spec)) {}

float* RowTable::find_row(uint64_t id) const {
  const auto has_id = [&](RowIndex index) { return get_id(index) == id; };
  const RowIndex index = row_indexes_.find_index(id, has_id);
  return index == kNoRow ? nullptr : get_record_row(rows_.get_record(index));
}

std::pair<float*, bool> RowTable::find_or_append_row(uint64_t id) {
  const auto has_id = [&](RowIndex index) { return get_id(index) == id; };
  const RowIndex index = row_indexes_.find_or_insert_index(id, rows_.get_row_count(), has_id);
  const bool is_new = index == kNoRow;
  return {get_record_row(is_new ? rows_.append_record(id) : rows_.get_record(index)), is_new};
}

template <class ProcessBatch>
void RowTable::visit_rows(std::span<const uint64_t> ids, size_t accessed_bytes, ProcessBatch process_batch) const {
  RowLookup lookup;
  for (size_t first = 0; first < ids.size(); first += RowLookup::kCapacity) {
    const auto batch_ids = ids.subspan(first, std::min(RowLookup::kCapacity, ids.size() - first));
    lookup.add_ids(*this, batch_ids, accessed_bytes);
    process_batch(first, FoundRows{batch_ids, lookup.find_rows()});
  }
}

void RowTable::read_rows(std::span<const uint64_t> ids, float* values) const {
  visit_rows(ids, sizeof(uint64_t) + spec_.dim * sizeof(float),
             [&](size_t first, const FoundRows& found) { read_found_rows(found, values + first * spec_.dim); });
}

void RowTable::read_found_rows(const FoundRows& found, float* values) const {
  const size_t dim = spec_.dim;
  for (size_t index = 0; index < found.ids.size(); ++index, values += dim) {
    if (const float* row = found.rows[index]) {
      std::copy_n(row, dim, values);
    } else {
      initializer_.fill_values(found.ids[index], values);
    }
  }
}

void RowTable::read_states(std::span<const uint64_t> ids, float* states) const {
  visit_rows(ids, get_record_bytes(), [&](size_t first, const FoundRows& found) {
    read_found_states(found, states + first * get_state_dim(spec_));
  });
}

void RowTable::read_found_states(const FoundRows& found, float* states) const {
  const size_t state_dim = get_state_dim(spec_);
  for (const float* row : found.rows) {
    if (row != nullptr) {
      std::copy_n(row + spec_.dim, state_dim, states);
    } else {
      initializer_.fill_state(states);
    }
    states += state_dim;
  }
}

std::vector<uint64_t> RowTable::list_missing_ids(std::span<const uint64_t> ids) const {
  std::vector<uint64_t> missing_ids;
  visit_rows(ids, sizeof(uint64_t), [&](size_t /*first*/, const FoundRows& found) {
    for (size_t index = 0; index < found.ids.size(); ++index) {
      if (found.rows[index] == nullptr) missing_ids.push_back(found.ids[index]);
    }
  });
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
  visit_rows(ids, get_record_bytes(), [&](size_t first, const FoundRows& found) {
    update_found_rows(found, gradients + first * spec_.dim, spec_.optimizer, learning_rate, missing);
  });
}

void RowTable::create_missing_rows(const FoundRows& found, bool initializes_rows) {
  for (size_t index = 0; index < found.ids.size(); ++index) {
    float*& row = found.rows[index];
    if (row != nullptr) continue;
    const uint64_t id = found.ids[index];
    // An earlier occurrence of the id may have created the row.
    bool is_new = false;
    std::tie(row, is_new) = find_or_append_row(id);
    if (!is_new || !initializes_rows) continue;
    initializer_.fill_values(id, row);
    initializer_.fill_state(row + spec_.dim);
  }
}

void RowTable::update_found_rows(const FoundRows& found, const float* gradients, const Optimizer& optimizer,
                                 float learning_rate, MissingRows missing) {
  if (missing == MissingRows::kCreate) create_missing_rows(found, /*initializes_rows=*/true);
  apply_optimizer_steps(optimizer, learning_rate, spec_.dim, found.rows, gradients);
}

void RowTable::transform_found_rows(const FoundRows& found, const float* coefficients, MissingRows missing) {
  if (missing == MissingRows::kCreate) create_missing_rows(found, /*initializes_rows=*/true);
  for (float* row : found.rows) {
    if (row != nullptr) transform_row(spec_, row, coefficients);
    coefficients += 2 * size_t{spec_.dim};
  }
}

void RowTable::assign_rows(std::span<const uint64_t> ids, const float* values, MissingRows missing) {
  visit_rows(ids, get_record_bytes(), [&](size_t index, const FoundRows& found) {
    if (missing == MissingRows::kCreate) create_missing_rows(found, /*initializes_rows=*/false);
    for (float* row : found.rows) {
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
      row = find_or_append_row(id).first;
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

void RowTable::import_records(std::span<const std::byte> records, ExistingRows existing) {
  const size_t record_bytes = get_record_bytes();
  const size_t row_bytes = record_bytes - sizeof(uint64_t);
  CHAINPS_CHECK(records.size() % record_bytes == 0);
  // New records are written sequentially, so only the buckets need prefetching, and copying overlaps their misses.
  for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
    const size_t prefetch_offset = offset + kImportPrefetchDistance * record_bytes;
    if (prefetch_offset < records.size()) row_indexes_.prefetch_buckets(read_record_id(&records[prefetch_offset]));
    const uint64_t id = read_record_id(&records[offset]);
    const auto [row, is_new] = find_or_append_row(id);
    if (is_new || existing == ExistingRows::kOverwrite) std::memcpy(row, &records[offset + sizeof(id)], row_bytes);
  }
}

}  // namespace chainps
