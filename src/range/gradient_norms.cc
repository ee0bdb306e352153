#include "range/gradient_norms.h"

#include <fmt/format.h>

#include <cmath>

#include "base/tensor_blocks.h"
#include "base/value_check.h"

namespace chainps {

// Invariant: every replica reaches the same verdict. The square of a float32 is exact in a double, and sum_squares()
// adds in a fixed order, so the norm does not depend on the processor.
Outcome check_gradient_norms(const Section& section, const TableSpec& spec) {
  const float limit = spec.optimizer.max_gradient_norm;
  const auto block = section.header.has_flag(kExcludesPadding) ? find_row_wise_partial_block(spec) : std::nullopt;
  Buffer storage;
  const std::span<const float> values = section.decode_values(storage);
  for (size_t index = 0; index < section.ids.size(); ++index) {
    const size_t count = block && block->id == section.ids[index] ? block->used_count : spec.dim;
    const auto norm = static_cast<float>(std::sqrt(sum_squares(values.subspan(index * spec.dim, count))));
    if (norm <= limit) continue;
    return {ReplyCode::kInvalidRequest,
            fmt::format("table {:?}: the gradient of {} {} has norm {}, but max_gradient_norm is {}", spec.name,
                        spec.tensor_shape.empty() ? "id" : "block", section.ids[index], norm, limit)};
  }
  return {};
}

}  // namespace chainps
