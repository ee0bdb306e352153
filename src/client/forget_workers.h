#pragma once

#include <vector>

#include "base/time.h"
#include "net/cluster_file.h"

// Calls for tools. Each throws kTimeout if it makes no progress for `timeout`.
namespace chainps {

struct NamedWorker {
  WorkerId id{};
  bool is_inactive = false;  // Its session is compacted: it has closed, or has long been disconnected.
};

std::vector<NamedWorker> list_named_workers(const ClusterFile& cluster, Duration timeout);

/// Completes or discards the workers' staged pushes, then deletes all their records. Throws kConflict if a worker
/// connects meanwhile. It may be repeated after any failure.
void forget_workers(const ClusterFile& cluster, const std::vector<WorkerId>& workers, Duration timeout);

}  // namespace chainps
