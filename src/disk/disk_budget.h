#pragma once

#include <cstdint>

#include "ring/cluster_map.h"

namespace chainps {

/// Divides the free space of a data directory among the replicas that a server keeps on disk.
///
/// Invariant: pushes leave room for the snapshots that replace the files. Only a complete snapshot frees space, and
/// without space no push can be committed or aborted, so a disk that pushes have filled would stay full. The limit of
/// the bytes in flight is therefore a fraction of the space beyond those snapshots, and has no minimum. Each
/// acknowledgement follows a sync, which measures that space again, so every admitted byte is charged against it.
///
/// It assumes that the replicas are about equal. `snapshot_bytes` is what the next snapshot of one has yet to write.
class DiskBudget {
 public:
  void adopt_map(const ClusterMap& map, ServerId server);
  /// Makes adopt_map() count the replicas that a BackgroundSave may write.
  void include_first_copies() { includes_first_copies_ = true; }
  void set_free_bytes(uint64_t free_bytes);
  [[nodiscard]] uint64_t get_free_bytes() const { return free_bytes_; }

  /// Whether each thread could write such a snapshot now. One that does not fit would only fill the disk.
  [[nodiscard]] bool has_space_for_snapshot(uint64_t snapshot_bytes) const {
    return free_bytes_ >= concurrent_snapshot_count_ * snapshot_bytes;
  }
  /// The free space of one replica after such snapshots, and a margin that lets pushes continue during them.
  [[nodiscard]] uint64_t get_spare_bytes(uint64_t snapshot_bytes) const;
  /// Whether a replica should reclaim `obsolete_bytes` now, because its snapshot may not fit later.
  [[nodiscard]] bool needs_compaction(uint64_t snapshot_bytes, uint64_t obsolete_bytes) const;
  /// Returns LogPersistence::get_push_limit(). With `awaits_snapshot`, the replica writes or needs a snapshot.
  [[nodiscard]] uint64_t get_push_limit(uint64_t snapshot_bytes, bool awaits_snapshot) const;
  /// The same for a replica in memory. A synced epoch starts by writing all pending pushes, so they must fit already.
  [[nodiscard]] uint64_t get_unsynced_push_limit(uint64_t snapshot_bytes) const;
  /// Whether the two crashes that a range tolerates would leave too few servers, so that its epochs would be synced.
  [[nodiscard]] bool may_start_syncing() const { return may_start_syncing_; }

 private:
  /// The free space of one replica after the snapshots and `margin_bytes`.
  [[nodiscard]] uint64_t compute_remaining_bytes(uint64_t snapshot_bytes, uint64_t margin_bytes) const;
  /// With only the margin that one fragment in flight needs.
  [[nodiscard]] uint64_t get_usable_bytes(uint64_t snapshot_bytes) const;

  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t peak_free_bytes_ = 0;
  uint64_t replica_count_ = 1;
  uint64_t concurrent_snapshot_count_ = 1;
  bool may_start_syncing_ = false;
  bool includes_first_copies_ = false;
};

}  // namespace chainps
