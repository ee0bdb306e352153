#pragma once

#include <cstdint>

#include "ring/cluster_map.h"

namespace chainps {

/// Divides the free space of a data directory among the replicas that a server keeps on disk.
///
/// Invariant: pushes leave room for the snapshots that replace the files. Only a complete snapshot frees space, and
/// without space no push can be committed or aborted, so a disk that pushes have filled would stay full.
///
/// It assumes that the replicas are about equal. `snapshot_bytes` is what the next snapshot of one has yet to write.
class DiskBudget {
 public:
  void adopt_map(const ClusterMap& map, ServerId server);
  void set_free_bytes(uint64_t free_bytes) { free_bytes_ = free_bytes; }

  /// Whether a replica should reclaim `obsolete_bytes` now, because its snapshot may not fit later.
  [[nodiscard]] bool needs_compaction(uint64_t snapshot_bytes, uint64_t obsolete_bytes) const;
  /// Returns LogPersistence::get_push_limit(). With `awaits_snapshot`, the replica writes or needs a snapshot.
  [[nodiscard]] uint64_t get_push_limit(uint64_t snapshot_bytes, bool awaits_snapshot) const;
  /// The same for a replica in memory. A synced epoch starts by writing all pending pushes, so they must fit already.
  [[nodiscard]] uint64_t get_unsynced_push_limit(uint64_t snapshot_bytes) const;
  /// Whether the two crashes that a range tolerates would leave too few servers, so that its epochs would be synced.
  [[nodiscard]] bool may_start_syncing() const { return may_start_syncing_; }

 private:
  /// The free space of one replica after the snapshots and a margin.
  [[nodiscard]] uint64_t get_spare_bytes(uint64_t snapshot_bytes) const;

  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t replica_count_ = 1;
  uint64_t concurrent_snapshot_count_ = 1;
  bool may_start_syncing_ = false;
};

}  // namespace chainps
