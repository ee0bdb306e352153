#pragma once

#include <numeric>
#include <set>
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

  void apply_gradients(const Ids& ids, const Values& gradients, const RowAdmission& admission = {}) {
    std::set<uint64_t> new_ids;
    for (const uint64_t id : rows.list_missing_ids(ids)) {
      if (new_ids.insert(id).second) created_ids.push_back(id);
    }
    rows.apply_gradients(ids, gradients.data(), rows.get_spec().optimizer.learning_rate, admission);
  }

  /// Hashes the id, values and state of each of `created_ids`.
  [[nodiscard]] uint64_t hash_records(uint64_t seed = 0) const {
    std::vector<std::byte> records;
    const auto append_bytes = [&](const auto& words) {
      std::ranges::copy(std::as_bytes(std::span(words)), std::back_inserter(records));
    };
    for (const uint64_t id : created_ids) {
      append_bytes(Ids{id});
      append_bytes(read_rows({id}));
      append_bytes(read_states({id}));
    }
    return hash_bytes(records, seed);
  }

  Ids created_ids;  // By apply_gradients().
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
