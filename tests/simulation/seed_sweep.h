#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <thread>

namespace chainps::simulation {

struct SweepOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t thread_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 20;  // No further seed starts after this many have failed.
  bool is_traced = false;
};

struct SweepResult {
  uint64_t passed_count = 0;
  std::map<uint64_t, std::string> failures;                // By seed.
  std::map<std::string_view, uint64_t> probe_seed_counts;  // The number of seeds that reached each probe.
};

/// Runs consecutive seeds in parallel. Prints each failure, a fatal signal included, with the command that replays it.
SweepResult sweep_seeds(const SweepOptions& options);

}  // namespace chainps::simulation
