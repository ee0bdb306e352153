#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "chainps/table_spec.h"
#include "store/memory_source.h"
#include "store/row_array.h"
#include "store/row_index_map.h"
#include "store/row_initializer.h"

namespace chainps {

/// What a write does with an id that has no row. An incomplete copy skips it.
enum class MissingRows : uint8_t { kCreate, kSkip };

/// The rows of one table in one range, with their optimizer state. Not thread-safe.
///
/// Rows are never deleted, and a row's index is its position in creation order. Equal call sequences therefore
/// give equal records at equal indexes, on any CPU. Pointers to values and records need only 4-byte alignment.
class RowTable {
 public:
  RowTable(TableSpec spec, MemorySource& memory);

  [[nodiscard]] const TableSpec& get_spec() const { return spec_; }
  [[nodiscard]] uint64_t get_row_count() const { return rows_.get_row_count(); }
  [[nodiscard]] uint64_t get_id(RowIndex row_index) const { return read_record_id(rows_.get_record(row_index)); }

  /// The two dependent loads of a lookup, for a caller that overlaps the cache misses of several tables.
  void prefetch_buckets(std::span<const uint64_t> ids) const;
  void prefetch_records(std::span<const uint64_t> ids) const;

  /// Writes ids.size() * dim values. A missing row reads as its initial value and is not created.
  void read_rows(std::span<const uint64_t> ids, float* values) const;
  /// Writes ids.size() * get_state_dim(spec) values. A missing row reads as its initial state.
  void read_states(std::span<const uint64_t> ids, float* states) const;
  /// Whether every id has a row.
  [[nodiscard]] bool contains_rows(std::span<const uint64_t> ids) const;
  [[nodiscard]] std::vector<uint64_t> list_missing_ids(std::span<const uint64_t> ids) const;
  /// Returns the memory of the rows and the index when the table has `row_count` rows.
  [[nodiscard]] size_t compute_allocated_bytes(uint64_t row_count) const;
  /// Returns the memory that creating `new_row_count` more rows allocates.
  [[nodiscard]] size_t compute_growth_bytes(uint64_t new_row_count) const;
  /// Takes one optimizer step per element of `ids`, in order.
  void apply_gradients(std::span<const uint64_t> ids, const float* gradients, float learning_rate, MissingRows missing);
  /// Overwrites the values, and restarts the optimizer from them.
  void assign_rows(std::span<const uint64_t> ids, const float* values, MissingRows missing);
  /// Gives the existing rows the optimizer state of a row that was never written.
  void reset_states(std::span<const uint64_t> ids);
  /// Overwrites the optimizer state. A new row receives its initial values.
  void assign_states(std::span<const uint64_t> ids, const float* states, MissingRows missing);

  /// A record is a row's 8-byte id, its values and its optimizer state, without padding.
  [[nodiscard]] size_t get_record_bytes() const { return rows_.get_record_bytes(); }
  void export_records(uint64_t first_row_index, size_t row_count, std::byte* records) const;
  /// Appends the records in order. A record whose id already has a row overwrites that row.
  void import_records(std::span<const std::byte> records);

 private:
  /// Returns the row's values, which its optimizer state follows, or null.
  [[nodiscard]] float* find_row(uint64_t id) const;
  /// Returns the first record whose hash matches that of `id`, or null, and starts to load its first `accessed_bytes`.
  std::byte* prefetch_candidate(uint64_t id, size_t accessed_bytes) const;
  /// Creates an uninitialized row for `id`, which must have none.
  float* append_row(uint64_t id);

  template <class OnMissing, class ProcessBatch>
  void visit_rows(std::span<const uint64_t> ids, size_t accessed_bytes, OnMissing on_missing,
                  ProcessBatch process_batch) const;

  RowIndexMap row_indexes_;
  RowArray rows_;
  RowInitializer initializer_;
  TableSpec spec_;
};

}  // namespace chainps
