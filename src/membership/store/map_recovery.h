#pragma once

#include <vector>

#include "membership/decision/map_decision.h"
#include "membership/detection/server_view.h"
#include "membership/store/foreign_servers.h"
#include "membership/store/map_record.h"
#include "ring/map_fence.h"

// A store that was wiped, restored or restarted may have lost maps that servers still follow. A successor of an older
// map would fork the cluster, so the managers first recover, as a new leader does in Paxos:
//
//  1. They store a fence beside the newest map that they know, and a new one whenever they learn a newer map.
//  2. Each witness of that map accepts the fence, and reports that it has no newer map. No lost map has then served a
//     request or dropped the data of a witness, and none can any more. Other servers may have dropped an idle replica
//     or a joiner log, and fail a rebuild that needs it.
//  3. They store the recovered map, which repeats the configuration above every lost version and epoch.
//  4. Once each witness has that map too, they remove the fence, and reconfiguration resumes.
//
// The witnesses are the available servers, and those from whose data any later epoch of a range must start. If no
// member of a range confirms, or only with logs, that includes its former members and past joiners. It also includes a
// former member whose eviction no member has adopted, because the store may have committed that eviction after its
// rollback. After an orderly stop of all servers of the ranges, the other servers are no witnesses. After a mere
// restart of the store, spares may be missing, or else machines that have returned empty, or else any one server (see
// membership/decision/voters.h). journal/configuration-store.md explains why no smaller quorum suffices, and which
// rollbacks remain undetectable.
namespace chainps {

/// Exceeds the number of consecutive maps that can be stored without any witness adopting one.
inline constexpr uint64_t kRecoveryVersionGap = 1'000'000'000;

/// How far step 2 has come or, if the map is the recovered one, step 4.
struct RecoveryProgress {
  std::vector<ServerId> missing_witnesses;
  std::vector<ServerId> removed_witnesses;  // Those of the missing ones that an operator gives up.
  bool has_quorum = false;
  /// Every witness has confirmed in its own process. Otherwise a server that is yet to connect may reveal a lost map.
  bool is_conclusive = false;
  RecoveryBasis basis = RecoveryBasis::kDirectories;
};

RecoveryProgress assess_recovery(const ClusterMap& map, const MapFence& fence, RecoveryCause cause,
                                 const ServerViews& servers, const ServerThreads& replaced_threads,
                                 const std::vector<ServerId>& removed_servers = {});

/// Whether `map` awaits step 2.
bool awaits_confirmation(const ClusterMap& map, const std::optional<MapFence>& fence);

/// Whether `map` awaits step 2, and evicts a member in the latest epoch of some range. A manager must not send it to a
/// server that follows an earlier map: the remaining members would serve without pushes that the evicted ones have.
bool has_unconfirmed_eviction(const ClusterMap& map, const std::optional<MapFence>& fence);

/// The same if that very version may have made the eviction. A manager must then not send it to a server that has
/// inherited an earlier map either, which would look as if it had stored the eviction before the rollback.
bool has_unconfirmed_new_eviction(const ClusterMap& map, const std::optional<MapFence>& fence);

/// Whether `other` continues from the predecessor of `map`, but not from `map`. The store has then committed `map` only
/// after a rollback had discarded `other`.
bool has_bypassed_map(const ClusterMap& other, const ClusterMap& map);

/// Returns kDataLoss, with a message that tells an operator what the recovery waits for.
Status describe_recovery(const ClusterMap& map, const RecoveryProgress& progress);

/// Returns `map` with a new epoch for each range, of at least `fence.min_version`, and without `removed_servers`.
MapDecision decide_recovered_map(const ClusterMap& map, const MapFence& fence, const ServerViews& servers,
                                 const std::vector<ServerId>& removed_servers);

}  // namespace chainps
