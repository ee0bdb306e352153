#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "seed_sweep.h"

int main(int argc, char** argv) {
  chainps::simulation::SweepOptions options;
  CLI::App app("Runs chainps on a virtual network with random faults, and checks its guarantees.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The first of the consecutive seeds");
  app.add_option("--seed-count", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "The number of seeds that run at once")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_flag("--trace", options.is_traced, "Print every fault, frame, call and log message");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // A failed assertion aborts without a flush.

  const chainps::simulation::SweepResult result = sweep_seeds(options);
  fmt::print("{:<36}{:>10}\n", "probe", "seeds");
  for (const auto& [name, seed_count] : result.probe_seed_counts) fmt::print("{:<36}{:>10}\n", name, seed_count);
  fmt::print("{} seeds passed, {} failed\n", result.passed_count, result.failures.size());
  return result.failures.empty() ? 0 : 1;
}
