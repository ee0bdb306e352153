#pragma once

#include "ring/cluster_map.h"

namespace chainps {

/// Returns kUnavailable, with the reason, unless the cluster has admitted `server`, and every range that it holds or
/// is to hold has all its members, this server among them, and no copy still replaces a replica of its
/// previous process. A rolling update may then stop the next server.
Status check_server_readiness(const ClusterMap& map, ServerId server);

}  // namespace chainps
