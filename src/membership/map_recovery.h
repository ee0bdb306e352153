#pragma once

#include <vector>

#include "membership/map_decision.h"
#include "membership/server_view.h"
#include "ring/map_fence.h"

// A store that was wiped or rolled back has lost maps that servers may still follow. A successor of an older map would
// fork the cluster, so the managers first recover, as a new leader does in Paxos:
//
//  1. They store a fence beside the newest map that they know, and a new one whenever they learn a newer map.
//  2. Each witness of that map accepts the fence, and reports that it has no newer map. No lost map has then served a
//     request or dropped the data of a witness, and none can any more. Other servers may have dropped a standby or a
//     joiner log, and fail a rebuild that needs it.
//  3. They store the recovered map, which repeats the configuration above every lost version and epoch.
//  4. Once each witness has that map too, they remove the fence, and reconfiguration resumes.
//
// The witnesses are the available servers, and those from whose data any later epoch of a range must start.
// journal/configuration-store.md explains why no smaller quorum suffices.
namespace chainps {

/// Exceeds the number of consecutive maps that can be stored without any witness adopting one.
inline constexpr MapVersion kRecoveryVersionGap = 1'000'000'000;

/// Returns the witnesses that have not completed step 2 or, if `map` is the recovered one, step 4.
std::vector<ServerId> list_missing_witnesses(const ClusterMap& map, const MapFence& fence, const ServerViews& servers);

/// Returns kDataLoss, with a message that tells an operator what the recovery waits for.
Status describe_recovery(const ClusterMap& map, const MapFence& fence, const ServerViews& servers);

/// Returns `map` with a new epoch for each range, of at least `fence.min_version`, and without `removed_servers`.
MapDecision decide_recovered_map(const ClusterMap& map, const MapFence& fence, const ServerViews& servers,
                                 const std::vector<ServerId>& removed_servers);

}  // namespace chainps
