#include "bench/read_checker.h"

#include <algorithm>
#include <bit>
#include <iterator>

namespace chainps::bench {

ReadChecker::ReadChecker(const TablePlan& plan)
    : plan_(plan), observations_(std::bit_ceil(std::max<size_t>(256, 2 * size_t{plan.get_table().rows_per_step}))) {}

ReadViolations ReadChecker::check_pull(std::span<const RowUpdate> updates, std::span<const float> values,
                                       std::span<const RowUpdate> fused_updates) {
  // Updates that commit after a preview enlarge a row-wise accumulator, and so shrink the previewed step without
  // raising this column. Such a preview is checked like any read, but is no lower bound for later reads.
  std::vector<uint32_t> provisional_rows;
  if (plan_.get_table().optimizer == OptimizerKind::kRowWiseAdagrad) {
    std::ranges::transform(fused_updates, std::back_inserter(provisional_rows), &RowUpdate::row);
    std::ranges::sort(provisional_rows);
  }
  const size_t dim = plan_.get_table().dim;
  const size_t index_mask = observations_.size() - 1;
  ReadViolations violations;
  for (size_t index = 0; index < updates.size(); ++index) {
    const RowUpdate& update = updates[index];
    const float value = values[index * dim + update.column];
    Observation& observation = observations_[update.row & index_mask];
    // Without branches, since a cache hit is unpredictable. The negated comparison also catches NaN.
    const bool is_known = observation.row == update.row;
    const bool is_backward = !(value >= observation.value);
    violations.backward_count += is_known & is_backward;
    violations.stale_count += is_known & !is_backward & (value - observation.value < observation.min_increase);
    if (std::ranges::binary_search(provisional_rows, update.row)) continue;
    // The row may expire before the push that follows this pull.
    observation = {update.row, plan_.get_table().ttl_s > 0 ? 0 : value, plan_.get_min_increase(update)};
  }
  return violations;
}

}  // namespace chainps::bench
