#pragma once

#include <cstddef>
#include <span>

#include "chainps/table_spec.h"
#include "rows/row_prefetcher.h"

namespace chainps {

/// Takes one step on each of `rows`, in order, skipping null ones. A row is `dim` values followed by their optimizer
/// state, and `gradients` holds rows.size() * dim values. The result is bit-identical on every CPU, and it is finite
/// if the arguments pass validate_learning_rate() and find_invalid_value(). It advances `prefetcher` once per row.
void apply_optimizer_steps(const Optimizer& optimizer, float learning_rate, size_t dim, std::span<float* const> rows,
                           const float* gradients, RowPrefetcher* prefetcher = nullptr);

/// Takes one step on the row of `id`. That of a PartialBlock is the step of a row without the padding.
void apply_step_without_padding(const TableSpec& spec, const Optimizer& optimizer, float learning_rate, uint64_t id,
                                float* row, const float* gradient);

/// Turns the initial `state` of a row into one from which steps continue at the row's values, whatever they are.
void prepare_warm_start(const TableSpec& spec, float* state);

/// Replaces each value of `row` by scale * value + offset. `coefficients` holds spec.dim scales, then spec.dim offsets.
/// The optimizer state is kept, except that later steps continue from the new values. The result is finite.
void transform_row(const TableSpec& spec, float* row, const float* coefficients);

/// Returns kInvalidArgument unless optimizer steps can produce `states`: get_state_dim(spec) finite values per row.
Status validate_optimizer_states(const TableSpec& spec, std::span<const float> states);

}  // namespace chainps
