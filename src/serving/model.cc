#include "serving/model.h"

#include <atomic>

#include "base/check.h"
#include "os/parallel.h"

namespace chainps {
namespace {

/// Calls `task` once for each partition, even if no further thread can be started.
void process_partitions(const std::function<void(size_t index)>& task) {
  constexpr size_t kMaxThreadCount = 8;
  std::atomic<size_t> next_index = 0;
  const auto take_partitions = [&](size_t /*thread_index*/, size_t /*thread_count*/) {
    for (size_t index = next_index++; index < RowMap::kPartitionCount; index = next_index++) task(index);
  };
  try {
    run_in_parallel(kMaxThreadCount, take_partitions);
  } catch (const std::system_error&) {
    take_partitions(0, 1);
  }
}

}  // namespace

std::vector<std::string> Model::list_table_names() const {
  std::vector<std::string> names;
  names.reserve(tables.size());
  for (const auto& entry : tables) names.push_back(entry.first);
  return names;
}

void Model::apply_delta(Model& delta) {
  CHAINPS_CHECK(delta.origin.parent == origin.checkpoint);
  // A table with a new id was created after this checkpoint, so the delta has all its rows.
  std::vector<std::pair<std::unique_ptr<RowMap>&, std::unique_ptr<RowMap>&>> continued_tables;
  std::vector<TableSpec> specs;
  for (auto& [name, changes] : delta.tables) {
    const auto entry = tables.find(name);
    if (entry == tables.end() || entry->second->get_id() != changes->get_id()) continue;
    const TableSpec& spec = specs.emplace_back(changes->get_spec());
    const RowMap& table = *entry->second;
    if (table.get_type() != changes->get_type() || table.get_spec().dim != spec.dim ||
        table.get_spec().tensor_shape != spec.tensor_shape || table.get_spec().initializer != spec.initializer) {
      throw_error(StatusCode::kDataLoss, "table {:?} has another dtype or definition in the delta", name);
    }
    continued_tables.emplace_back(entry->second, changes);
  }
  process_partitions([&](size_t index) {
    for (const auto& [table, changes] : continued_tables) table->reserve_partition(index, *changes, is_delta());
  });
  // Invariant: a follower never has a part of a delta, so nothing throws from here on.
  process_partitions([&](size_t index) {
    for (const auto& [table, changes] : continued_tables) table->merge_partition(index, *changes, is_delta());
  });
  for (size_t index = 0; index < specs.size(); ++index) {
    continued_tables[index].first->set_spec(std::move(specs[index]));
    std::swap(continued_tables[index].first, continued_tables[index].second);
  }
  tables.swap(delta.tables);
  source_tables.swap(delta.source_tables);
  origin = {delta.origin.checkpoint, origin.parent, delta.origin.unix_time_s};
}

}  // namespace chainps
