#include "seed_sweep.h"

#include <fmt/format.h>

#include <csignal>
#include <mutex>
#include <vector>

#include "base/test_hooks.h"
#include "random_run.h"

namespace chainps::simulation {
namespace {

thread_local uint64_t current_seed = 0;

void print_failure(std::string_view message) {
  fmt::print(stderr, "seed {0}: {1}\n  replay: simulator --first-seed {0} --trace\n", current_seed, message);
}

void handle_fatal_signal(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  print_failure("fatal signal");
  std::raise(signal_number);
}

/// Returns the failure, or the empty string.
std::string run_current_seed(bool is_traced) {
  try {
    run_seed(current_seed, is_traced);
    return "";
  } catch (const std::exception& error) {
    print_failure(error.what());
    return error.what();
  }
}

}  // namespace

SweepResult sweep_seeds(const SweepOptions& options) {
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal_number, handle_fatal_signal);
  SweepResult result;
  std::mutex mutex;
  uint64_t started_count = 0;
  const auto run_seeds = [&] {
    std::unique_lock lock(mutex);
    while (started_count < options.seed_count && result.failures.size() < options.max_failure_count) {
      current_seed = options.first_seed + started_count++;
      lock.unlock();
      const std::string failure = run_current_seed(options.is_traced);
      lock.lock();
      for (const auto& [name, count] : take_probe_counts()) ++result.probe_seed_counts[name];
      if (failure.empty()) {
        ++result.passed_count;
      } else {
        result.failures[current_seed] = failure;
      }
    }
  };
  std::vector<std::jthread> threads(options.is_traced ? 1 : options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  threads.clear();
  return result;
}

}  // namespace chainps::simulation
