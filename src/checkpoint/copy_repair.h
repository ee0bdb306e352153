#pragma once

#include "checkpoint/handover.h"

namespace chainps {

/// Returns the servers that may keep copies of checkpoints: the available ones that do not drain.
std::vector<ServerInfo> list_keepers(const ClusterMap& map);
bool has_absent_holder(const CatalogEntry& entry, const std::vector<ServerInfo>& keepers);

/// Has servers download the files of one checkpoint on their own disks, until each range has enough copies. It relies
/// on what they list. Every manager plans the same downloads, which the servers merge.
///
/// If the cluster has the servers, a range gets one copy more than it has replicas, because the checkpoint is needed
/// when all of those are lost. Once a holder is absent, as many as replicas suffice, so that a restart causes no
/// download.
class CopyRepair {
 public:
  /// Blocks while the servers list their files.
  CopyRepair(Transport& transport, CheckpointHandover::LoopRunner run_loop, const ClusterMap& map, CatalogEntry entry);

  /// Returns the names of the servers that lack a file.
  [[nodiscard]] std::set<std::string> list_targets() const;
  /// Blocks. Returns the last failure, also of a listing.
  Status download_files();

 private:
  struct Download {
    ServerInfo target;
    std::deque<KeepFileRequest> requests;  // One for each source.
  };

  void run_calls(std::span<FileCall> calls);
  /// Returns the manifest, and sets `manifest_request_`.
  std::optional<Manifest> read_manifest();
  void plan_range(const ClusterMap& map, const std::vector<RangeFile>& copies, size_t range_index);

  Transport& transport_;
  CheckpointHandover::LoopRunner run_loop_;
  CatalogEntry entry_;
  std::vector<FileCall> listings_;
  size_t copy_count_ = 0;
  uint64_t min_free_bytes_ = 0;
  KeepFileRequest manifest_request_;
  std::vector<Download> downloads_;
  Status status_;
};

}  // namespace chainps
