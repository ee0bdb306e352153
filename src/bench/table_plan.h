#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "bench/rank_sampler.h"
#include "bench/workload.h"

namespace chainps::bench {

/// One row of a push. Its gradient is -weight in `column`, and 0 in the other columns.
struct RowUpdate {
  uint32_t row = 0;
  uint32_t column = 0;
  uint32_t weight = 0;
};

/// A linear fingerprint of the updates that a row has received: their total in the low 32 bits, and a checksum of
/// their columns in the high 32 bits.
using Fingerprint = uint64_t;

/// What the updates of a run depend on, besides their table.
struct PlanSettings {
  uint64_t seed = 0;
  uint32_t worker_count = 0;
  uint64_t total_step_count = 0;  // A bound on the steps of all workers together.
  double step_interval_s = 0;     // Converts hot_set_drift_s to steps.
  uint32_t ranks_per_session = 1;

  bool operator==(const PlanSettings&) const = default;
};

/// The hyperparameters under which a row's counters are exact; see TablePlan.
Optimizer make_counting_optimizer(OptimizerKind kind);

/// Defines every update to one table as a pure function of (seed, worker, step), and decodes rows into fingerprints.
///
/// Each row has counters, which are integers that do not depend on the order of its updates:
///   sgd              values: the sum of the weights
///   adam             values: the number of nonzero weights
///   adagrad, ftrl    accumulators: the sum of the squared weights
///   rowwise_adagrad  the one accumulator: the same sum over all columns
/// Weights are scaled to the length of the run, so that no counter outgrows float32. Under every optimizer an update
/// raises the value in its column and leaves the others alone. A worker always uses the same column of a row, so few
/// other workers can mask the absence of its update.
///
/// A shared session sums its ranks' gradients, which only SGD counts like separate ones. The ranks therefore use
/// distinct columns, and under the other optimizers those for which a row has too few columns push zeros.
class TablePlan {
 public:
  TablePlan(TableWorkload table, const PlanSettings& settings);

  [[nodiscard]] const TableWorkload& get_table() const { return table_; }

  /// Replaces `updates` with those of one push. Steps 2n and 2n + 1 have a row in common, so that a worker reads its
  /// own updates even in a large, uniformly accessed table.
  void generate_updates(uint32_t worker, uint64_t step, std::vector<RowUpdate>& updates) const;
  [[nodiscard]] static RowUpdate get_prefill_update(uint32_t row) { return {.row = row, .column = 0, .weight = 1}; }

  [[nodiscard]] uint64_t get_id(uint32_t row) const {
    if (table_.key_layout == KeyLayout::kHashed) return mix_bits(row + seed_);
    return table_.key_layout == KeyLayout::kStrided ? uint64_t{row} << 20 : row;
  }
  /// Returns one of the new_ids_per_step ids that only this push uses. Each receives get_new_id_update().
  [[nodiscard]] uint64_t get_new_id(uint32_t worker, uint64_t step, uint32_t index) const {
    constexpr uint64_t kFirstNewId = uint64_t{1} << 62;
    const uint64_t id = kFirstNewId + (step * settings_.worker_count + worker) * table_.new_ids_per_step + index;
    return table_.key_layout == KeyLayout::kHashed ? mix_bits(id + seed_) : id;
  }
  [[nodiscard]] static RowUpdate get_new_id_update() { return get_prefill_update(0); }
  [[nodiscard]] float get_gradient(const RowUpdate& update) const {
    const float scale = update.row + 1 == table_.row_count ? last_row_gradient_scale_ : gradient_scale_;
    return scale * static_cast<float>(update.weight);
  }
  /// A lower bound on the increase of the value in the update's column.
  [[nodiscard]] float get_min_increase(const RowUpdate& update) const { return min_increases_[update.weight]; }

  /// True if the counters are the first words of a row's optimizer state, false if they are its values.
  [[nodiscard]] bool counts_in_state() const;
  [[nodiscard]] Fingerprint get_update_fingerprint(const RowUpdate& update) const;
  /// `words` starts with the row's counters. Returns nullopt if no sequence of updates can produce them.
  [[nodiscard]] std::optional<Fingerprint> decode_fingerprint(uint32_t row, const float* words) const;

 private:
  static constexpr uint32_t kMaxWeight = 8;

  /// Less than dim only for the last block of a tensor.
  [[nodiscard]] uint32_t get_column_count(uint32_t row) const;
  [[nodiscard]] uint32_t get_counter_increase(uint32_t weight) const;
  [[nodiscard]] double get_max_mean_increase() const;
  void choose_weights(double max_mean_increase);

  PlanSettings settings_;
  TableWorkload table_;
  uint64_t seed_;
  RankSampler sampler_;
  float gradient_scale_ = -1;
  float last_row_gradient_scale_ = -1;   // The last block of a tensor may have fewer columns.
  std::array<uint8_t, 4096> weights_{};  // An update has a random one of these.
  std::array<float, kMaxWeight + 1> min_increases_{};
  std::vector<Fingerprint> unit_fingerprints_;  // For each column, the fingerprint of a counter increase of 1.
};

}  // namespace chainps::bench
