#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "bench/history.h"
#include "bench/table_plan.h"
#include "chainps/client.h"

namespace chainps::bench {

/// A table or tensor of a run, and the updates that it is to receive.
struct BenchTable {
  Table table;
  TablePlan plan;

  /// The ids and the number of values that a call takes. The rows of a tensor must be all its blocks, in order.
  [[nodiscard]] std::span<const uint64_t> get_call_ids(std::span<const uint64_t> row_ids) const;
  [[nodiscard]] size_t get_value_count(size_t row_count) const;

  /// Writes the nonzero elements of the gradients of `updates` into `gradients`, which must hold zeros.
  void write_gradients(std::span<const RowUpdate> updates, std::span<float> gradients) const;
  /// Restores the zeros.
  void clear_gradients(std::span<const RowUpdate> updates, std::span<float> gradients) const;
};

/// Connects a client whose blocking calls end on an interrupt. An empty `worker_id` is anonymous.
Client connect_client(const std::filesystem::path& cluster_file, const std::string& worker_id = {});

/// Creates the tables of a run, unless they exist.
std::vector<BenchTable> open_tables(Client& client, const Workload& workload, const RunSpec& spec);

using BatchHandler = std::function<void(Client& client, uint32_t first_row, uint32_t end_row)>;

/// Divides the rows into batches that suit one call, and passes the shard's batches to `handler`, on several threads.
void visit_batches(const std::filesystem::path& cluster_file, const BenchTable& table, Shard shard,
                   const BatchHandler& handler);

/// Creates the shard's rows by pushing TablePlan::get_prefill_update() to each.
void prefill_table(const std::filesystem::path& cluster_file, const BenchTable& table, Shard shard);

}  // namespace chainps::bench
