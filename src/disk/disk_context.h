#pragma once

#include <array>
#include <memory>

#include "disk/data_directory.h"
#include "disk/snapshot_rank.h"
#include "rows/memory_source.h"

namespace chainps {

/// What the writers and loaders of one server thread's replicas share.
struct DiskContext {
  Transport& transport;
  MemorySource& memory;
  DataDirectory& directory;
  // See ServerLimits.
  size_t snapshot_step_bytes = 0;
  size_t compaction_slack_bytes = 0;
  /// A ReplicaWriter holds a copy while it compacts its file, so that only one does at a time.
  std::shared_ptr<void> compaction_token = std::make_shared<char>();
  /// A SyncedEpochWriter holds a copy while it writes its first snapshot, so that only a few do at a time.
  std::shared_ptr<void> snapshot_token = std::make_shared<char>();
  /// By compute_snapshot_rank(). While a copy of one is held, no SyncedEpochWriter of a higher rank starts a snapshot.
  std::array<std::shared_ptr<void>, kSnapshotRankCount> rank_tokens = {
      std::make_shared<char>(), std::make_shared<char>(), std::make_shared<char>(), std::make_shared<char>()};
};

}  // namespace chainps
