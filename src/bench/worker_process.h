#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace chainps::bench {

/// The hidden subcommand of a worker process. Its arguments are the fields of WorkerProcessOptions.
inline constexpr const char* kWorkerCommand = "bench-worker";

struct WorkerProcessOptions {
  std::filesystem::path cluster_file;
  std::filesystem::path shared_state_file;
  std::vector<uint32_t> workers;
};

/// Runs workers on one I/O thread until the end of the run. Throws if one of them cannot connect.
void run_worker_process(const WorkerProcessOptions& options);

}  // namespace chainps::bench
