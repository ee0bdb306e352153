#include "bench/table_plan.h"

#include <algorithm>
#include <cfloat>
#include <cmath>

namespace chainps::bench {
namespace {

constexpr float kMaxExactInteger = 0x1p24F;
/// The limit on a counter's expected value, which leaves a margin for variance.
constexpr double kCounterLimit = 0x1p23;
/// Up to this accumulator, an update raises the value by several units in the last place.
constexpr double kAccumulatorLimit = 0x1p20;

}  // namespace

Optimizer make_counting_optimizer(OptimizerKind kind) {
  switch (kind) {
    case OptimizerKind::kAdagrad:
      return Optimizer::make_adagrad(1);
    case OptimizerKind::kRowWiseAdagrad:
      return Optimizer::make_rowwise_adagrad(1);
    case OptimizerKind::kAdam:
      return Optimizer::make_adam(1, /*beta1=*/0, /*beta2=*/0);
    case OptimizerKind::kFtrl:
      return Optimizer::make_ftrl(1, /*l1=*/0, /*l2=*/0, /*beta=*/1, /*initial_accumulator=*/0);
    case OptimizerKind::kSgd:
      break;
  }
  return Optimizer::make_sgd(1);
}

TablePlan::TablePlan(TableWorkload table, const PlanSettings& settings)
    : settings_(settings),
      table_(std::move(table)),
      seed_(mix_bits(settings.seed) ^ hash_string(table_.name)),
      sampler_(table_.row_count, table_.zipf_exponent, std::max(table_.rows_per_step, 1U)),
      unit_fingerprints_(table_.dim, 1) {
  if (table_.optimizer == OptimizerKind::kRowWiseAdagrad) {
    gradient_scale_ = -std::sqrt(static_cast<float>(table_.dim));  // Cancels the division in mean(g * g).
    last_row_gradient_scale_ = -std::sqrt(static_cast<float>(get_column_count(table_.row_count - 1)));
  } else {
    std::ranges::generate(unit_fingerprints_,
                          [random = Random(seed_)]() mutable { return random.generate_bits() << 32 | 1; });
  }
  choose_weights(get_max_mean_increase());
  for (uint32_t weight = 1; weight <= kMaxWeight; ++weight) {
    min_increases_[weight] = counts_in_state() ? FLT_MIN : static_cast<float>(get_counter_increase(weight));
  }
}

double TablePlan::get_max_mean_increase() const {
  const double top_row_update_count =
      static_cast<double>(settings_.total_step_count) * sampler_.get_top_rank_probability();
  const double used_column_count = std::min(get_column_count(table_.row_count - 1), settings_.worker_count);
  double row_limit = used_column_count * (counts_in_state() ? kAccumulatorLimit : kCounterLimit);
  if (table_.optimizer == OptimizerKind::kRowWiseAdagrad) row_limit = std::min(row_limit, kCounterLimit);
  return row_limit / top_row_update_count;
}

// Uses the widest range of weights within the limit. If even weight 1 exceeds it, some updates get weight 0.
void TablePlan::choose_weights(double max_mean_increase) {
  uint32_t max_weight = kMaxWeight;
  while (max_weight > 1 && get_counter_increase(max_weight) > max_mean_increase) --max_weight;
  // Adam counts all nonzero weights alike, so only zeros distinguish one push from another.
  const double nonzero_fraction = std::min(max_mean_increase, table_.optimizer == OptimizerKind::kAdam ? 0.875 : 1.0);
  const auto nonzero_count = static_cast<size_t>(std::ceil(nonzero_fraction * static_cast<double>(weights_.size())));
  for (size_t index = 0; index < nonzero_count; ++index) weights_[index] = 1 + index % max_weight;
}

uint32_t TablePlan::get_column_count(uint32_t row) const {
  const bool is_last_block = table_.is_tensor() && row == table_.row_count - 1;
  return is_last_block ? table_.tensor_size - uint64_t{row} * table_.dim : table_.dim;
}

bool TablePlan::counts_in_state() const {
  return table_.optimizer != OptimizerKind::kSgd && table_.optimizer != OptimizerKind::kAdam;
}

uint32_t TablePlan::get_counter_increase(uint32_t weight) const {
  if (counts_in_state()) return weight * weight;
  return table_.optimizer == OptimizerKind::kAdam ? std::min(weight, 1U) : weight;
}

void TablePlan::generate_updates(uint32_t worker, uint64_t step, std::vector<RowUpdate>& updates) const {
  if (table_.rows_per_step == 0) return updates.clear();
  const uint64_t worker_seed = mix_bits(seed_ + worker);
  thread_local std::vector<uint32_t> ranks;
  ranks.resize(table_.rows_per_step);
  Random random(worker_seed + step);
  sampler_.sample_ranks(Random(random.generate_bits()), mix_bits(~worker_seed + step / 2), ranks);

  uint32_t top_row = 0;
  if (table_.hot_set_drift_s > 0) {
    const auto period =
        static_cast<uint64_t>(static_cast<double>(step - 1) * settings_.step_interval_s / table_.hot_set_drift_s);
    top_row = Random(seed_ - period).generate_below(table_.row_count);
  }
  const uint32_t min_column_count =
      table_.optimizer == OptimizerKind::kSgd ? 1 : worker % settings_.ranks_per_session + 1;
  updates.resize(ranks.size());
  std::ranges::transform(ranks, updates.begin(), [&](uint32_t rank) {
    const uint32_t row = rank + top_row - (rank >= table_.row_count - top_row ? table_.row_count : 0);
    const uint32_t column = (worker + row) % get_column_count(row);
    const uint32_t weight = weights_[random.generate_bits() % weights_.size()];
    return RowUpdate{row, column, min_column_count <= get_column_count(row) ? weight : 0};
  });
}

Fingerprint TablePlan::get_update_fingerprint(const RowUpdate& update) const {
  return get_counter_increase(update.weight) * unit_fingerprints_[update.column];
}

std::optional<Fingerprint> TablePlan::decode_fingerprint(uint32_t row, const float* words) const {
  const bool is_rowwise = table_.optimizer == OptimizerKind::kRowWiseAdagrad;
  // The square of sqrt(dim) is inexact, but its error vanishes in the rounding of a growing sum.
  const float rowwise_counter = is_rowwise ? std::round(words[0]) : 0;
  const std::span counters = is_rowwise ? std::span(&rowwise_counter, 1) : std::span(words, get_column_count(row));
  Fingerprint fingerprint = 0;
  for (size_t column = 0; column < counters.size(); ++column) {
    const float counter = counters[column];
    if (counter == 0) continue;
    if (!(counter > 0 && counter <= kMaxExactInteger)) return std::nullopt;
    const auto count = static_cast<uint32_t>(counter);
    if (static_cast<float>(count) != counter) return std::nullopt;
    fingerprint += count * unit_fingerprints_[column];
  }
  return fingerprint;
}

}  // namespace chainps::bench
