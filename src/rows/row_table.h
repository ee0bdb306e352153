#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "chainps/table_spec.h"
#include "rows/memory_source.h"
#include "rows/row_array.h"
#include "rows/row_index_map.h"
#include "rows/row_initializer.h"

namespace chainps {

/// What a write does with an id that has no row. An incomplete copy skips it.
enum class MissingRows : uint8_t { kCreate, kSkip };
/// What an import does with an id that has a row.
enum class ExistingRows : uint8_t { kOverwrite, kKeep };

/// Ids of one table, and what a RowLookup found for each. A row that was missing may have been created since.
struct FoundRows {
  std::span<const uint64_t> ids;
  std::span<float*> rows;
};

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

  /// Writes ids.size() * dim values. A missing row reads as its initial value and is not created.
  void read_rows(std::span<const uint64_t> ids, float* values) const;
  /// Writes ids.size() * get_state_dim(spec) values. A missing row reads as its initial state.
  void read_states(std::span<const uint64_t> ids, float* states) const;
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

  /// For a caller that looks up the rows of several tables together: read_rows(), read_states(), apply_gradients().
  void read_found_rows(const FoundRows& found, float* values) const;
  void read_found_states(const FoundRows& found, float* states) const;
  void update_found_rows(const FoundRows& found, const float* gradients, const Optimizer& optimizer,
                         float learning_rate, MissingRows missing);
  /// Calls transform_row() with 2 * dim `coefficients` per id. A new row starts from its initial values.
  void transform_found_rows(const FoundRows& found, const float* coefficients, MissingRows missing);

  /// A record is a row's 8-byte id, its values and its optimizer state, without padding.
  [[nodiscard]] size_t get_record_bytes() const { return rows_.get_record_bytes(); }
  void export_records(uint64_t first_row_index, size_t row_count, std::byte* records) const;
  /// Appends the records of new ids in order.
  void import_records(std::span<const std::byte> records, ExistingRows existing = ExistingRows::kOverwrite);

 private:
  friend class RowLookup;

  /// Returns the row's values, which its optimizer state follows, or null.
  [[nodiscard]] float* find_row(uint64_t id) const;
  /// Returns the row and whether it is new. A new row is uninitialized.
  std::pair<float*, bool> find_or_append_row(uint64_t id);
  /// Replaces each null in found.rows.
  void create_missing_rows(const FoundRows& found, bool initializes_rows);

  /// Calls process_batch(first_index, found) for consecutive batches of `ids`.
  template <class ProcessBatch>
  void visit_rows(std::span<const uint64_t> ids, size_t accessed_bytes, ProcessBatch process_batch) const;

  RowIndexMap row_indexes_;
  RowArray rows_;
  RowInitializer initializer_;
  TableSpec spec_;
};

}  // namespace chainps
