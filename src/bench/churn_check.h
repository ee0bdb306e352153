#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "bench/bench_table.h"
#include "bench/update_checker.h"

// The parts of the final check that concern ttl_s and new_id_fraction.
namespace chainps::bench {

/// Returns, for each row, whether the calls of `history` prove that it never went ttl_s without a push, from the start
/// of the load until expiry ended.
std::vector<bool> find_retained_rows(const TablePlan& plan, const History& history);

struct NewIdResult {
  RowViolations violations;
  uint64_t row_count = 0;
};

/// Checks that each new id of the steps up to `last_steps` has exactly its one update, and those of the next step have
/// none. With ttl_s, a row may also be gone, and only recent steps are checked.
NewIdResult check_new_ids(const std::filesystem::path& cluster_file, const BenchTable& table,
                          std::span<const WorkerStep> last_steps, double step_interval_s, Shard shard);

}  // namespace chainps::bench
