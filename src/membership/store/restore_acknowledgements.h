#pragma once

#include <string>
#include <vector>

#include "ring/cluster_map.h"

// Invariant: a restored cluster opens only when no range of the replaced one can answer a worker, whose pushes would be
// lost. Without managers a range needs each of its last members, so the end of one suffices.
//
// A process acknowledges its end with its stop notice, or through the next process on its data directory, which holds
// the directory's lock. An operator does so with `remove` or `--assume-stopped`. Silence and refused connections, and
// thus crash verdicts, prove nothing: a firewall causes both.
namespace chainps {

/// Servers of a replaced cluster, of which one must end.
using AwaitedGroup = std::vector<ServerInfo>;

/// Returns the groups for the replacement of `map`, without those that it shows to have ended. With `may_be_outdated`,
/// etcd may have lost newer maps, in which any server, or the successor of a stopped one, may be a last member.
std::vector<AwaitedGroup> list_awaited_groups(const ClusterMap& map, bool may_be_outdated);

/// Removes each group of which one of `servers` has succeeded a member.
void remove_ended_groups(std::vector<AwaitedGroup>& groups, const std::vector<ServerInfo>& servers);

/// Returns the sorted names of the groups that include neither one of `servers` nor a predecessor of one.
std::vector<std::string> list_silent_names(const std::vector<AwaitedGroup>& groups,
                                           const std::vector<ServerInfo>& servers);

}  // namespace chainps
