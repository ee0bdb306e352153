#pragma once

#include <cstdint>

#include "chainps/table_spec.h"

namespace chainps {

/// Computes the values and the optimizer state of rows that were never written.
/// Those values are stored nowhere, so the generator is part of the stored formats.
class RowInitializer {
 public:
  explicit RowInitializer(const TableSpec& spec);

  /// Writes spec.dim values.
  void fill_values(uint64_t id, float* values) const;
  /// Writes get_state_dim(spec) values.
  void fill_state(float* state) const;

 private:
  Initializer initializer_;
  uint64_t table_key_;
  uint32_t dim_;
  uint32_t state_dim_;
  uint32_t accumulator_count_;  // Accumulators come first in the state.
  float initial_accumulator_;
};

}  // namespace chainps
