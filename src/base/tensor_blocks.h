#pragma once

#include <functional>
#include <numeric>
#include <optional>

#include "chainps/table_spec.h"

namespace chainps {

inline uint64_t count_elements(const std::vector<uint64_t>& shape) {
  return std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
}

/// The last block of a tensor, whose values after the first `used_count` are padding.
struct PartialBlock {
  uint64_t id = 0;
  size_t used_count = 0;
};

/// Returns nullopt unless the table has a partial block, and an optimizer that relates the values of a block.
inline std::optional<PartialBlock> find_row_wise_partial_block(const TableSpec& spec) {
  if (spec.tensor_shape.empty() || spec.optimizer.kind != OptimizerKind::kRowWiseAdagrad) return std::nullopt;
  const uint64_t element_count = count_elements(spec.tensor_shape);
  if (element_count % spec.dim == 0) return std::nullopt;
  return PartialBlock{element_count / spec.dim, element_count % spec.dim};
}

}  // namespace chainps
