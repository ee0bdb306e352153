#pragma once

#include <filesystem>

#include "bench/history.h"

namespace chainps::bench {

struct CheckOptions {
  Shard shard;  // The share of the rows to check. Only shard 0 compares the replicas.
  /// The cluster was restored from a checkpoint of the run: it must hold exactly the steps that its sessions report.
  bool is_restored = false;
  bool is_own_cluster = false;  // The bench has started it, so only its faults may cost it servers.
  bool keeps_tables = false;    // Otherwise a check of all rows that finds no violation drops the run's tables.
};

struct CheckResult {
  uint64_t lost_count = 0;
  uint64_t duplicated_count = 0;
  uint64_t partial_count = 0;
  uint64_t diverged_range_count = 0;
  uint64_t push_count = 0;  // The pushes and the rows that the check covered.
  uint64_t row_count = 0;
  uint64_t unhealthy_range_count = 0;
  uint64_t state_bytes = 0;
  bool is_healthy = false;
};

/// Compares every row that a finished run has updated with the sum of its updates, and the replicas with each other.
CheckResult check_cluster(const std::filesystem::path& cluster_file, const History& history,
                          const CheckOptions& options);

}  // namespace chainps::bench
