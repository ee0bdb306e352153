#include "queue/queue_backup.h"

#include <numeric>

#include "base/error.h"

namespace chainps {
namespace {

constexpr uint64_t kShardsPerBackupRead = 16 * kShardsPerOutcomeRow;

/// Appends the shards up to `extent` that `backup` lacks.
void read_new_shards(const QueueStore& store, const Extent& extent, QueueBackup& backup) {
  backup.is_sealed = extent.is_sealed != 0;
  while (backup.shards.size() < extent.shard_count) {
    std::vector<uint64_t> indexes(std::min(extent.shard_count - backup.shards.size(), kShardsPerBackupRead));
    std::iota(indexes.begin(), indexes.end(), backup.shards.size());
    const uint64_t first_row_id = indexes.front() / kShardsPerOutcomeRow;
    std::vector<uint64_t> row_ids(indexes.back() / kShardsPerOutcomeRow - first_row_id + 1);
    std::iota(row_ids.begin(), row_ids.end(), first_row_id);

    const std::vector<ShardRecord> records = store.read_shards(indexes);
    const std::vector<ShardOutcome> outcomes = store.read_outcomes(row_ids);
    std::vector<std::string> names = store.read_names(indexes);
    for (size_t position = 0; position < indexes.size(); ++position) {
      const ShardOutcome outcome = outcomes[indexes[position] - first_row_id * kShardsPerOutcomeRow];
      backup.shards.push_back(
          {std::move(names[position]), records[position].lease.is_endless != 0, outcome == ShardOutcome::kSkipped});
    }
  }
}

/// Returns null if there is no such queue.
std::shared_ptr<QueueStore> find_queue_store(Client& client, const std::string& name) try {
  return QueueStore::open(client, name, std::nullopt);
} catch (const Error& error) {
  if (error.get_code() != StatusCode::kNotFound) throw;
  return nullptr;
}

}  // namespace

std::vector<QueueBackup> back_up_queues(Client& client) {
  std::vector<std::shared_ptr<QueueStore>> stores;
  std::vector<QueueBackup> backups;
  for (const std::string& name : QueueStore::list_names(client)) {
    const std::shared_ptr<QueueStore> store = is_job_queue(name) ? nullptr : find_queue_store(client, name);
    if (!store) continue;
    stores.push_back(store);
    read_new_shards(*store, store->read_header().extent, backups.emplace_back(QueueBackup{name, store->get_id()}));
  }
  // The locks come last, because a long list would outlast them.
  for (size_t index = 0; index < stores.size(); ++index)
    read_new_shards(*stores[index], lock_catalog_briefly(stores[index]), backups[index]);
  return backups;
}

RestoredShardCounts restore_queue(Client& client, const QueueBackup& backup) {
  const std::shared_ptr<QueueStore> store = find_queue_store(client, backup.name);
  if (!store || store->get_id() != backup.id) return {};
  const uint64_t restored_count = store->read_header().extent.shard_count;
  RestoredShardCounts counts;
  std::vector<CatalogShard> named_shards;
  for (size_t index = 0; index < backup.shards.size(); ++index) {
    const CatalogShard& shard = backup.shards[index];
    if (!shard.name.empty()) named_shards.push_back(shard);
    if (shard.name.empty() && !shard.is_skipped && index >= restored_count) ++counts.unnamed_count;
  }
  counts.added_count = restore_catalog_shards(store, named_shards);
  if (backup.is_sealed) seal_catalog(store);
  return counts;
}

}  // namespace chainps
