#pragma once

#include "net/cluster_file.h"
#include "node/server_node.h"
#include "os/space_reservation.h"
#include "server/capacity_options.h"
#include "server/data_directory_lock.h"
#include "server/reserve_file.h"

namespace chainps {

/// What one thread of a server knows about the use of its disk.
struct DiskDemand {
  uint32_t server_count = 1;   // See count_file_system_servers().
  uint64_t unsaved_bytes = 0;  // What the thread would write at a stop, beyond the files that this replaces.
  bool has_unsaved_replica = false;
  bool admits_workers = false;  // Otherwise only a restore creates rows, which frees the replaced files at its end.

  void add_thread(const DiskDemand& thread);
};

/// Returns the number of data directories on the file system of `server`, with its own. Those of absent servers count,
/// or the first to restart would take the replicas of the others, and be too full to hand them back.
uint32_t count_file_system_servers(const ClusterMap& map, const ServerInfo& server);

/// Call it on the thread of `node`.
DiskDemand measure_disk_demand(const ServerNode& node, const ServerInfo& server);

/// Bounds a server's memory by its disk.
///
/// Invariant: a server holds only what it can save, whatever made it take a replica. Every push, copy and restore
/// already respects the memory limit, so that limit is lowered to a fraction of the disk limit, and the managers need
/// not know about disks. The rest of the disk is for the margin of copies, joiner logs, synced entries, the snapshot
/// that replaces another, and periodic checkpoints.
///
/// Invariant: no other file takes the space of the save, and no new row is admitted without it. A ReserveFile holds
/// that space. Where it cannot, checkpoints and pushes leave get_reservation() unused.
///
/// The default disk limit counts the cluster's files as available, so that a restart does not lower it. It does not
/// fall when the disk fills, which would stop repairs, but it rises when space is freed.
class Capacity {
 public:
  /// Lowers the limit of `memory`.
  Capacity(const CapacityOptions& options, const ClusterFile& cluster, const DataDirectoryLock& directory,
           MemorySource& memory);

  /// See ServerInfo::file_system_id.
  [[nodiscard]] uint64_t get_file_system_id() const;
  [[nodiscard]] const SpaceReservation& get_reservation() const { return reservation_; }

  /// The space of the saves of all servers on the file system, whether or not it is held.
  [[nodiscard]] uint64_t get_save_bytes() const { return save_bytes_; }

  /// Call it periodically, with the sum of all threads. It may block on the disk. Returns the bytes that the disk lacks
  /// for the save.
  uint64_t update_limits(const DiskDemand& demand);
  /// Call it from any thread, before the first write of the save.
  void begin_save() { reserve_file_.begin_save(); }
  [[nodiscard]] bool is_saving() const { return reserve_file_.is_saving(); }

 private:
  [[nodiscard]] uint64_t get_disk_limit_bytes() const;
  void apply_disk_limit();
  uint64_t hold_space(const DiskDemand& demand);

  CapacityOptions options_;
  Durability durability_;
  MemorySource& memory_;
  const DataDirectoryLock& directory_;
  ReserveFile reserve_file_;
  std::atomic<uint64_t> save_bytes_ = 0;
  bool lacks_space_ = false;
  SpaceReservation reservation_;
  double disk_to_memory_ratio_;
  uint64_t max_disk_bytes_;   // Caps the default disk limit.
  uint64_t inherited_bytes_;  // Of the files in the server's own directory.
  uint64_t initial_free_bytes_;
  uint64_t available_bytes_;  // To all servers of the file system together.
  /// Never falls: a server that has stopped leaves its files, although the map no longer lists it.
  uint32_t max_server_count_ = 1;
  uint64_t logged_limit_bytes_;
};

}  // namespace chainps
