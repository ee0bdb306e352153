#pragma once

#include "net/cluster_file.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Whether enough servers remain for the cluster to continue without those that leave.
bool has_successors(const StatusResponse& status);

/// For a server whose drain has not completed. Throws kDataLoss if its machine has a file of a listed checkpoint that
/// no remaining server has, while the cluster continues. Does nothing if the cluster does not answer within `timeout`.
void check_no_last_copy(const ClusterFile& cluster, Duration timeout);

}  // namespace chainps
