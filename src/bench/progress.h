#pragma once

#include <fmt/format.h>

#include <span>
#include <vector>

#include "bench/shared_run_state.h"

namespace chainps::bench {

/// Writes one line to standard error.
template <class... Arguments>
void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print(stderr, "{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Prints the rate and the latency of each period of a run, and its faults, evictions and repairs.
class ProgressPrinter {
 public:
  ProgressPrinter(const SharedRunState& run, std::span<const uint32_t> workers);

  /// Prints what is new at `time_s`.
  void print_updates(double time_s, std::span<const FaultRecord> faults, const ClusterTrace& trace);

 private:
  void print_period(double time_s);
  std::vector<float> take_latencies(CallKind kind);

  const SharedRunState& run_;
  std::span<const uint32_t> workers_;
  double period_s_;
  double period_begin_s_ = 0;
  std::vector<std::array<size_t, 2>> sample_counts_;  // Already printed, by worker and CallKind.
  size_t fault_count_ = 0;
  size_t eviction_count_ = 0;
  size_t repair_count_ = 0;
};

}  // namespace chainps::bench
