#pragma once

#include <optional>
#include <string>
#include <vector>

#include "checkpoint/manifest.h"

// The etcd records of checkpoints and restores.
namespace chainps {

struct PeriodicCheckpoint {
  enum class State : uint32_t { kStarted = 0, kFailed = 1, kSaved = 2, kExpired = 3 };

  std::string directory;
  State state = State::kStarted;
};

struct CheckpointHistory {
  static constexpr const char* kKey = "checkpoints";

  std::vector<PeriodicCheckpoint> checkpoints;  // Oldest first.
  // The checkpoint that was last saved periodically, or restored. The directory is empty if there is none.
  std::string latest_directory;
  int64_t latest_unix_time_s = 0;
};

struct RestoreRecord {
  static constexpr const char* kKey = "restore";

  std::optional<CheckpointId> checkpoint;  // Set once etcd is ready for the new cluster.
  ClusterId previous_cluster{};
  ClusterId new_cluster{};         // 0 until the first row may have been loaded.
  bool suspends_managers = false;  // Only set by 0.2.0 and earlier.
};

}  // namespace chainps
