#pragma once

#include "base/time.h"
#include "net/cluster_file.h"

namespace chainps {

/// Makes every server save its replicas and exit, and returns once the managers have heard that. Throws kIoError if a
/// server cannot save, kDataLoss if the saves lack a range, and another Error after `timeout` without an answer.
void stop_all_servers(const ClusterFile& cluster, Duration timeout);

}  // namespace chainps
