#include "rows/row_table.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/constant_dim.h"
#include "base/test_hooks.h"
#include "rows/optimizer_step.h"
#include "rows/row_lookup.h"

namespace chainps {

RowTable::RowTable(TableSpec spec, MemorySource& memory, TableId id)
    : rows_(id, kRecordHeaderBytes + (spec.dim + get_state_dim(spec)) * sizeof(float), memory),
      initializer_(spec),
      spec_(std::move(spec)) {}

uint64_t RowTable::get_stored_bytes() const {
  return get_row_count() * get_record_bytes() + get_push_counter_count() * get_record_bytes(RecordKind::kPushCounter);
}

size_t RowTable::get_allocated_bytes() const {
  return rows_.get_allocated_bytes() + (push_counters_ ? push_counters_->get_allocated_bytes() : 0);
}

std::byte* RowTable::find_live_record(const RowStore* store, uint64_t id) const {
  std::byte* record = store != nullptr ? store->find_record(id) : nullptr;
  return record != nullptr && is_live(*store, record, store->get_position(id)) ? record : nullptr;
}

float* RowTable::find_row(uint64_t id) const {
  std::byte* record = find_live_record(&rows_, id);
  return record != nullptr ? get_record_row(record) : nullptr;
}

template <class ProcessSlice>
void RowTable::visit_rows(std::span<const uint64_t> ids, size_t accessed_bytes, ProcessSlice process_slice) const {
  RowLookup lookup;
  for (size_t first = 0; first < ids.size(); first += RowLookup::kCapacity) {
    lookup.add_run(*this, ids.subspan(first, std::min(RowLookup::kCapacity, ids.size() - first)), accessed_bytes);
    lookup.visit_slices(
        [&](size_t /*run_index*/, size_t index, const FoundRows& found) { process_slice(first + index, found); });
  }
}

void RowTable::read_rows(std::span<const uint64_t> ids, float* values) const {
  visit_rows(ids, kRecordHeaderBytes + spec_.dim * sizeof(float),
             [&](size_t first, const FoundRows& found) { read_found_rows(found, values + first * spec_.dim); });
}

void RowTable::read_found_rows(const FoundRows& found, float* values) const {
  bool has_missing_row = false;
  run_with_constant_dim(spec_.dim, [found, values, &has_missing_row](size_t dim) {
    for (size_t index = 0; index < found.rows.size(); ++index) {
      if (found.prefetcher != nullptr) found.prefetcher->prefetch_next_row();
      if (const float* row = found.rows[index]) {
        std::memcpy(values + index * dim, row, dim * sizeof(float));
      } else {
        has_missing_row = true;
      }
    }
  });
  for (size_t index = 0; has_missing_row && index < found.rows.size(); ++index) {
    if (found.rows[index] == nullptr) initializer_.fill_values(found.ids[index], values + index * spec_.dim);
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
  visit_rows(ids, kRecordHeaderBytes, [&](size_t /*first*/, const FoundRows& found) {
    for (size_t index = 0; index < found.ids.size(); ++index) {
      if (found.rows[index] == nullptr) missing_ids.push_back(found.ids[index]);
    }
  });
  return missing_ids;
}

void RowTable::apply_gradients(std::span<const uint64_t> ids, const float* gradients, float learning_rate,
                               const RowAdmission& admission) {
  visit_rows(ids, get_record_bytes(), [&](size_t first, const FoundRows& found) {
    update_found_rows(found, gradients + first * spec_.dim, spec_.optimizer, learning_rate, admission);
    finish_batch();
  });
}

void RowTable::assign_rows(std::span<const uint64_t> ids, const float* values) {
  visit_rows(ids, get_record_bytes(), [&](size_t first, const FoundRows& found) {
    assign_found_rows(found, values + first * spec_.dim);
    finish_batch();
  });
}

void RowTable::delete_rows(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) {
    erase_push_counter(id);
    if (find_row(id) == nullptr) continue;
    rows_.erase_record(id);
    ++discard_counts_.deleted_rows;
  }
}

RowStore& RowTable::obtain_store(RecordKind kind) {
  if (kind == RecordKind::kRow) return rows_;
  if (!push_counters_) {
    push_counters_ = std::make_unique<RowStore>(rows_.get_table(), get_record_bytes(kind), rows_.get_memory());
  }
  return *push_counters_;
}

void RowTable::obtain_records(RecordKind kind, std::span<const uint64_t> ids, ObtainedRecord* records) {
  RowStore& store = obtain_store(kind);
  store.obtain_records(ids, records);
  for (size_t index = 0; index < ids.size(); ++index) {
    auto& [record, is_new] = records[index];
    if (!is_new && is_live(store, record, store.get_position(ids[index]))) continue;
    if (kind == RecordKind::kRow) {
      if (!is_new) count_expired_rows(1);
      erase_push_counter(ids[index]);
    }
    set_write_time(record, time_);
    is_new = true;
  }
}

void RowTable::erase_push_counter(uint64_t id) {
  if (push_counters_ && push_counters_->find_record(id) != nullptr) push_counters_->erase_record(id);
}

bool RowTable::admit_row(uint64_t id, const RowAdmission& admission) {
  if (admission.is_suspended) {
    ++discard_counts_.skipped_gradients;
    return false;
  }
  if (admission.min_push_count <= 1) return true;
  std::byte* counter = find_live_record(push_counters_.get(), id);
  uint32_t push_count = 0;
  if (counter != nullptr) std::memcpy(&push_count, counter + kRecordHeaderBytes, sizeof(push_count));
  if (++push_count >= admission.min_push_count) return true;
  if (counter == nullptr) counter = obtain_store(RecordKind::kPushCounter).obtain_record(id).record;
  set_write_time(counter, time_);
  std::memcpy(counter + kRecordHeaderBytes, &push_count, sizeof(push_count));
  ++discard_counts_.unadmitted_gradients;
  return false;
}

void RowTable::prepare_writes(const FoundRows& found, const RowAdmission& admission, bool initializes_rows) {
  const bool admits_all = !admission.is_suspended && admission.min_push_count <= 1;
  boost::container::static_vector<uint64_t, RowStore::kMaxBatchSize> new_ids;
  std::array<float**, RowStore::kMaxBatchSize> new_rows;
  CHAINPS_CHECK(found.ids.size() <= new_rows.size());
  for (size_t index = 0; index < found.ids.size(); ++index) {
    const uint64_t id = found.ids[index];
    if (float* row = found.rows[index]) {
      set_write_time(get_row_record(row), time_);
    } else if (has_position_of(id) && (admits_all || find_row(id) != nullptr || admit_row(id, admission))) {
      new_rows[new_ids.size()] = &found.rows[index];
      new_ids.push_back(id);
    }
  }
  if (new_ids.empty()) return;
  std::array<ObtainedRecord, RowStore::kMaxBatchSize> records;
  obtain_records(RecordKind::kRow, {new_ids.data(), new_ids.size()}, records.data());
  for (size_t index = 0; index < new_ids.size(); ++index) {
    float* row = *new_rows[index] = get_record_row(records[index].record);
    // An earlier occurrence of the id may have created the row.
    if (!records[index].is_new || !initializes_rows) continue;
    initializer_.fill_values(new_ids[index], row);
    initializer_.fill_state(row + spec_.dim);
  }
}

void RowTable::finish_batch() {
  rows_.divide_full_partitions();
  if (push_counters_) push_counters_->divide_full_partitions();
}

void RowTable::update_found_rows(const FoundRows& found, const float* gradients, const Optimizer& optimizer,
                                 float learning_rate, const RowAdmission& admission, bool excludes_padding) {
  prepare_writes(found, admission);
  if (!excludes_padding)
    return apply_optimizer_steps(optimizer, learning_rate, spec_.dim, found.rows, gradients, found.prefetcher);
  for (size_t index = 0; index < found.ids.size(); ++index) {
    if (float* row = found.rows[index])
      apply_step_without_padding(spec_, optimizer, learning_rate, found.ids[index], row, gradients + index * spec_.dim);
  }
}

void RowTable::transform_found_rows(const FoundRows& found, const float* coefficients) {
  prepare_writes(found);
  for (float* row : found.rows) {
    if (row != nullptr) transform_row(spec_, row, coefficients);
    coefficients += 2 * size_t{spec_.dim};
  }
}

void RowTable::assign_found_rows(const FoundRows& found, const float* values, bool is_warm_start) {
  prepare_writes(found, {}, /*initializes_rows=*/false);
  for (float* row : found.rows) {
    if (row != nullptr) {
      std::copy_n(values, spec_.dim, row);
      initializer_.fill_state(row + spec_.dim);
      if (is_warm_start) prepare_warm_start(spec_, row + spec_.dim);
    }
    values += spec_.dim;
  }
}

void RowTable::assign_found_states(const FoundRows& found, const float* states) {
  prepare_writes(found);
  const size_t state_dim = get_state_dim(spec_);
  for (float* row : found.rows) {
    if (row != nullptr) std::copy_n(states, state_dim, row + spec_.dim);
    states += state_dim;
  }
}

void RowTable::raise_cutoff(WriteRank cutoff, ExpiryCause cause) {
  cutoff = std::min(cutoff, get_first_rank(time_));  // Or a row could expire as it is created.
  if (cutoff <= cutoff_) return;
  cutoff_ = cutoff;
  max_stored_cutoff_ = std::max(max_stored_cutoff_, cutoff);
  expiry_cause_ = cause;
}

void RowTable::count_expired_rows(size_t row_count) {
  (expiry_cause_ == ExpiryCause::kTtl ? discard_counts_.expired_rows : discard_counts_.evicted_rows) += row_count;
}

size_t RowTable::sweep_partition() {
  if (!sweep_) sweep_ = {cutoff_, RecordKind::kRow, 0};
  const uint64_t previous_row_count = get_row_count();
  size_t examined_count = 0;
  const auto next_position =
      obtain_store(sweep_->kind)
          .erase_records_if(sweep_->position, [&](const std::byte* record, RingPosition position) {
            ++examined_count;
            return has_expired(record, position);
          });
  count_expired_rows(previous_row_count - get_row_count());
  if (next_position) {
    sweep_->position = *next_position;
  } else if (sweep_->kind == RecordKind::kRow && push_counters_) {
    sweep_ = {sweep_->cutoff, RecordKind::kPushCounter, 0};
  } else {
    swept_cutoff_ = std::exchange(sweep_, {})->cutoff;
    awaits_rebase_ = false;
  }
  return examined_count;
}

void RowTable::import_records(RecordKind kind, std::span<const ImportedRecord> records) {
  // A batch is small beside a partition, so that one can end between any two.
  const size_t batch_size = std::clamp<size_t>(16 * kKiB / get_record_bytes(kind), 1, RowStore::kMaxBatchSize);
  const size_t payload_bytes = get_record_bytes(kind) - kRecordHeaderBytes;
  std::array<uint64_t, RowStore::kMaxBatchSize> ids;
  std::array<const ImportedRecord*, ids.size()> sources;
  std::array<ObtainedRecord, ids.size()> destinations;
  for (auto next = records.begin(); next != records.end();) {
    size_t count = 0;
    for (; next != records.end() && count < batch_size; ++next) {
      if ((get_first_rank(next->write_time) | static_cast<uint32_t>(rows_.get_position(next->id))) < cutoff_) continue;
      if (kind == RecordKind::kPushCounter && find_row(next->id) != nullptr) continue;
      sources[count] = &*next;
      ids[count++] = next->id;
    }
    if (count == 0) return;
    RowStore& store = obtain_store(kind);
    // A deferred rebase would take an imported time for one of the part's clock.
    for (size_t index = 0; awaits_rebase_ && index < count; ++index) store.apply_rebase(store.get_position(ids[index]));
    store.prepare_ordered_insertions(store.get_position(ids[count - 1]));
    obtain_records(kind, std::span(ids).first(count), destinations.data());
    for (size_t index = 0; index < count; ++index) {
      const auto [record, is_new] = destinations[index];
      if (!is_new) continue;
      set_write_time(record, sources[index]->write_time);
      std::memcpy(record + kRecordHeaderBytes, sources[index]->payload, payload_bytes);
    }
    finish_batch();
  }
}

void RowTable::take_records(RowTable& whole, const Arc& arc) {
  for (const RecordKind kind : kRecordKinds) {
    if (whole.find_store(kind) != nullptr) obtain_store(kind).take_records(whole.obtain_store(kind), arc);
  }
  cutoff_ = whole.cutoff_;
  max_stored_cutoff_ = whole.max_stored_cutoff_;
  awaits_rebase_ = whole.awaits_rebase_;
  swept_cutoff_ = whole.swept_cutoff_;
  sweep_.reset();
  expiry_cause_ = whole.expiry_cause_;
  discard_counts_ = std::exchange(whole.discard_counts_, {});
}

void RowTable::append_records(RowTable& part, const Arc& arc) {
  CHAINPS_CHECK(time_ >= part.time_ && (part.cutoff_ == 0 || cutoff_ >= get_first_rank(1)));
  const TimeRebase rebase{part.time_, is_bug_seeded("merge_keeps_write_times") ? 0 : time_ - part.time_, part.cutoff_};
  const bool changes_records = rebase.shift > 0 || rebase.cutoff > 0;
  for (const RecordKind kind : kRecordKinds) {
    if (part.find_store(kind) == nullptr) continue;
    obtain_store(kind).append_records(part.obtain_store(kind), arc,
                                      changes_records ? std::optional(rebase) : std::nullopt);
  }
  awaits_rebase_ = awaits_rebase_ || part.awaits_rebase_ || changes_records;
  max_stored_cutoff_ = std::max(max_stored_cutoff_, part.max_stored_cutoff_);
  expiry_cause_ = part.expiry_cause_;
  discard_counts_ += std::exchange(part.discard_counts_, {});
}

}  // namespace chainps
