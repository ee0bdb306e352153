#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "bench/history.h"
#include "chainps/client.h"

// The shards of a run agree on its names and its start through the cluster itself, so they need no common clock.
namespace chainps::bench {

/// Returns a prefix for table names and worker ids that is the same on all shards and that no earlier run has used.
/// Each shard counts its runs of the same workload and `run_id`, so a new `run_id` realigns shards that missed one.
std::string choose_run_prefix(const std::filesystem::path& cluster_file, const Workload& workload, Shard shard,
                              const std::string& run_id);

/// Returns when every shard of the run has called it.
void wait_for_shards(Client& client, const RunSpec& spec, Shard shard);
/// Drops the table that wait_for_shards() uses.
void release_shard_barrier(Client& client, const RunSpec& spec);

}  // namespace chainps::bench
