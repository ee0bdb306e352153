#include "bench/bench_table.h"

#include <algorithm>

#include "base/units.h"
#include "bench/waiting.h"
#include "os/parallel.h"

namespace chainps::bench {
namespace {

constexpr size_t kBatchBytes = 2 * kMiB;
constexpr size_t kMaxBatchRowCount = 16384;
constexpr size_t kMaxBatchThreadCount = 16;

Table create_table(Client& client, const std::string& name, const TableWorkload& table) {
  const Optimizer optimizer = make_counting_optimizer(table.optimizer);
  if (table.is_tensor()) return client.create_tensor(name, {table.tensor_size}, optimizer);
  return client.create_table({.name = name, .dim = table.dim, .optimizer = optimizer});
}

}  // namespace

std::span<const uint64_t> BenchTable::get_call_ids(std::span<const uint64_t> row_ids) const {
  return row_ids.first(plan.get_table().is_tensor() ? 0 : row_ids.size());
}

size_t BenchTable::get_value_count(size_t row_count) const {
  const TableWorkload& layout = plan.get_table();
  return layout.is_tensor() ? layout.tensor_size : row_count * layout.dim;
}

void BenchTable::write_gradients(std::span<const RowUpdate> updates, std::span<float> gradients) const {
  const size_t dim = plan.get_table().dim;
  for (size_t index = 0; index < updates.size(); ++index) {
    gradients[index * dim + updates[index].column] = plan.get_gradient(updates[index]);
  }
}

void BenchTable::clear_gradients(std::span<const RowUpdate> updates, std::span<float> gradients) const {
  const size_t dim = plan.get_table().dim;
  for (size_t index = 0; index < updates.size(); ++index) gradients[index * dim + updates[index].column] = 0;
}

Client connect_client(const std::filesystem::path& cluster_file, const std::string& worker_id) {
  return Client::connect(cluster_file, {.worker_id = worker_id, .check_interrupt = check_interrupt});
}

std::vector<BenchTable> open_tables(Client& client, const Workload& workload, const RunSpec& spec) {
  std::vector<BenchTable> tables;
  for (TableWorkload layout : workload.tables) {
    const Table table = create_table(client, spec.prefix + layout.name, layout);
    if (layout.is_tensor()) {
      layout.dim = table.get_spec().dim;
      layout.row_count = layout.rows_per_step = round_up(layout.tensor_size, layout.dim) / layout.dim;
    }
    tables.push_back({table, TablePlan(layout, spec.plan)});
  }
  return tables;
}

void visit_batches(const std::filesystem::path& cluster_file, const BenchTable& table, Shard shard,
                   const BatchHandler& handler) {
  const TableWorkload& layout = table.plan.get_table();
  const size_t row_count = layout.row_count;
  const size_t batch_size =
      layout.is_tensor() ? row_count : std::min(kMaxBatchRowCount, kBatchBytes / sizeof(float) / layout.dim);
  const size_t batch_count = round_up(row_count, batch_size) / batch_size;
  run_in_parallel(std::min(batch_count, kMaxBatchThreadCount), [&](size_t thread_index, size_t thread_count) {
    Client client = connect_client(cluster_file);
    for (size_t batch = thread_index * shard.count + shard.index; batch < batch_count;
         batch += thread_count * shard.count) {
      check_interrupt();
      handler(client, batch * batch_size, std::min((batch + 1) * batch_size, row_count));
    }
    client.close();
  });
}

void prefill_table(const std::filesystem::path& cluster_file, const BenchTable& table, Shard shard) {
  visit_batches(cluster_file, table, shard, [&](Client& client, uint32_t first_row, uint32_t end_row) {
    std::vector<RowUpdate> updates;
    std::vector<uint64_t> ids;
    for (uint32_t row = first_row; row < end_row; ++row) {
      updates.push_back(TablePlan::get_prefill_update(row));
      ids.push_back(table.plan.get_id(row));
    }
    thread_local std::vector<float> gradients;
    gradients.assign(table.get_value_count(ids.size()), 0);
    table.write_gradients(updates, gradients);
    client.push({{table.table, table.get_call_ids(ids), gradients}});
  });
}

}  // namespace chainps::bench
