#pragma once

#include <memory>
#include <string>
#include <vector>

#include "queue/queue_store.h"

// Adding shards and sealing, under the lease of the catalog. Its holder writes the shards' rows, syncs, and only then
// publishes the Extent, so a worker or a checkpoint that has any progress of a shard also has its rows. Whoever takes
// over the lease publishes what its holder had written.
namespace chainps {

struct CatalogShard {
  std::string name;
  bool is_endless = false;
  bool is_skipped = false;
};

/// Returns the number of new shards.
uint64_t add_catalog_shards(const std::shared_ptr<QueueStore>& store, const std::vector<std::string>& names,
                            bool is_endless);
/// Adds those of `shards` that the catalog lacks, and returns their number. They were accepted before any seal that
/// it has, so that does not refuse them.
uint64_t restore_catalog_shards(const std::shared_ptr<QueueStore>& store, std::span<const CatalogShard> shards);
void seal_catalog(const std::shared_ptr<QueueStore>& store);
/// Returns the Extent, which nobody can change until the lease that this call takes has expired.
Extent lock_catalog_briefly(const std::shared_ptr<QueueStore>& store);
/// Publishes the shards of an adder whose lease in `header` has expired.
void repair_catalog(const std::shared_ptr<QueueStore>& store, const QueueHeader& header);
/// Returns the indexes of published shards. Throws kNotFound for a name that was never added.
std::vector<uint64_t> get_shard_indexes(const std::shared_ptr<QueueStore>& store,
                                        const std::vector<std::string>& names);

}  // namespace chainps
