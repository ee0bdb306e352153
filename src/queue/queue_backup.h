#pragma once

#include <string>
#include <vector>

#include "chainps/client.h"
#include "queue/shard_catalog.h"

// A queue's list of shards is input, not training, so a rollback must not undo it. But it is stored in rows, so the
// command reads it before the cluster is replaced, and adds to the restored queue what that lacks.
namespace chainps {

struct QueueBackup {
  std::string name;
  TableId id{};
  /// By index. A name is empty if a worker of 0.4.0 has finished the shard, which deleted it.
  std::vector<CatalogShard> shards;
  bool is_sealed = false;
};

struct RestoredShardCounts {
  uint64_t added_count = 0;
  uint64_t unnamed_count = 0;  // These could not be added.
};

/// Reads the queues that users have created, and locks their catalogs for 5 s, so that no shard is added unnoticed
/// until the caller has replaced the cluster.
std::vector<QueueBackup> back_up_queues(Client& client);

/// Adds the shards and the seal that the queue lacks. A later shard that was skipped stays so. Does nothing if the
/// queue did not exist at the restored checkpoint.
RestoredShardCounts restore_queue(Client& client, const QueueBackup& backup);

}  // namespace chainps
