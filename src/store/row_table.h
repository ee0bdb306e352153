#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "chainps/table_spec.h"
#include "store/memory_source.h"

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
  ~RowTable();
  RowTable(const RowTable&) = delete;
  RowTable& operator=(const RowTable&) = delete;

  [[nodiscard]] const TableSpec& get_spec() const;
  [[nodiscard]] uint64_t get_row_count() const;

  /// Writes ids.size() * dim values. A missing row reads as its initial value and is not created.
  void read_rows(std::span<const uint64_t> ids, float* values) const;
  /// Takes one optimizer step per element of `ids`, in order.
  void apply_gradients(std::span<const uint64_t> ids, const float* gradients, float learning_rate, MissingRows missing);
  /// Overwrites the values, and resets the optimizer state.
  void assign_rows(std::span<const uint64_t> ids, const float* values, MissingRows missing);

  /// A record is a row's 8-byte id, its values and its optimizer state, without padding.
  [[nodiscard]] size_t get_record_bytes() const;
  void export_records(uint64_t first_row_index, size_t row_count, std::byte* records) const;
  /// Appends the records in order. A record whose id already has a row overwrites that row.
  void import_records(std::span<const std::byte> records);
};

}  // namespace chainps
