#pragma once

#include <numeric>
#include <vector>

#include "base/hash.h"
#include "rows/heap_memory.h"
#include "rows/row_table.h"

namespace chainps {

using Ids = std::vector<uint64_t>;
using Values = std::vector<float>;

/// A RowTable with its own memory, and calls that take and return vectors.
struct TestTable {
  explicit TestTable(const TableSpec& spec) : rows(spec, memory) {}

  [[nodiscard]] Values read_rows(const Ids& ids) const {
    Values values(ids.size() * rows.get_spec().dim);
    rows.read_rows(ids, values.data());
    return values;
  }

  [[nodiscard]] Values read_states(const Ids& ids) const {
    Values states(ids.size() * get_state_dim(rows.get_spec()));
    rows.read_states(ids, states.data());
    return states;
  }

  void apply_gradients(const Ids& ids, const Values& gradients, MissingRows missing = MissingRows::kCreate) {
    rows.apply_gradients(ids, gradients.data(), rows.get_spec().optimizer.learning_rate, missing);
  }

  [[nodiscard]] std::vector<std::byte> export_records(uint64_t first_row_index, size_t row_count) const {
    std::vector<std::byte> records(row_count * rows.get_record_bytes());
    rows.export_records(first_row_index, row_count, records.data());
    return records;
  }

  [[nodiscard]] uint64_t hash_records(uint64_t seed = 0) const {
    return hash_bytes(export_records(0, rows.get_row_count()), seed);
  }

  HeapMemory memory;
  RowTable rows;
};

inline Ids make_sequential_ids(size_t count, uint64_t first = 0) {
  Ids ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

/// Returns values in [-1, 1] that, unlike those of <random>'s distributions, are the same in every standard library.
inline Values make_random_values(size_t count, uint64_t seed) {
  Values values(count);
  uint64_t counter = mix_bits(seed + 1);
  for (float& value : values) value = static_cast<float>(static_cast<int32_t>(mix_bits(++counter))) * 0x1p-31F;
  return values;
}

}  // namespace chainps
