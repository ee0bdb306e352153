#pragma once

#include <gtest/gtest.h>

#include "faults/frame_filters.h"
#include "simulation.h"

namespace chainps::simulation {

enum ChainPosition : uint8_t { kHead, kMiddle, kTail };

/// A Simulation with the vocabulary of scripted tests. Unless a method takes a `range_index`, it means range 0.
class Scenario : public Simulation {
 public:
  using Simulation::Simulation;

  [[nodiscard]] const RangeConfig& get_range(size_t range_index = 0) const {
    return cluster.get_map().ranges.at(range_index);
  }
  SimulatedServer& get_member(ChainPosition position) { return cluster.get_server(get_range().members.at(position)); }
  SimulatedServer& get_joiner() { return cluster.get_server(get_range().joiners.at(0)); }

  /// Ends with requests in flight.
  void train_for(Duration duration);
  void wait_for_eviction(const SimulatedServer& server);
  /// Waits until the next matching frame has been handled.
  void wait_for_delivery(const FrameFilter& filter);
  /// Throws a Violation unless every call of every live worker that is pending now ends within `timeout`.
  void expect_progress(Duration timeout = 2s);

  void crash_members();
  RuleId isolate_process(const VirtualProcess& process, RuleEffect effect = RuleEffect::kHold);
  /// Stalls each connection from `source` to `destination` at its first matching frame, by default at once.
  RuleId hold_frames(const VirtualProcess& source, const VirtualProcess& destination, FrameFilter filter = {});
  RuleId hold_frames(FrameFilter filter) { return network.add_rule({.frame_filter = std::move(filter)}); }

  TrackedRow* create_row(size_t range_index = 0) { return workload.create_row(get_range(range_index).arc); }
  /// Pulls `row` through `worker`, and returns the number of pushes that it reflects.
  size_t count_applied_pushes(Worker& worker, TrackedRow* row);
};

/// Runs `script` between Simulation::start() and Simulation::finish(), once for each of `seed_count` seeds.
/// A scenario that checks latencies runs a third as many further seeds with range groups, which clients use by default.
/// If the environment variable CHAINPS_SEED is set, runs and traces only that seed. With CHAINPS_SEED_STRIDE=N,
/// runs every Nth.
void run_scenario(const SimulationOptions& options, const std::function<void(Scenario&)>& script,
                  uint64_t seed_count = 10);

}  // namespace chainps::simulation
