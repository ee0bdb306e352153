#pragma once

#include <optional>
#include <string>
#include <vector>

#include "checkpoint/catalog.h"

// The etcd records of checkpoints and restores.
namespace chainps {

using PeriodicCheckpoint = CatalogEntry;
using CheckpointHistory = CheckpointCatalog;

struct RestoreRecord {
  static constexpr const char* kKey = "restore";

  std::optional<CheckpointId> checkpoint;  // Set once etcd is ready for the new cluster.
  ClusterId previous_cluster{};
  ClusterId new_cluster{};         // 0 until the first row may have been loaded.
  bool suspends_managers = false;  // Only set by 0.2.0 and earlier.
};

}  // namespace chainps
