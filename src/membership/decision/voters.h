#pragma once

#include <set>

#include "membership/decision/map_decision.h"
#include "membership/detection/server_view.h"

// After a restart of etcd, a silent server may have continued under lost maps, with servers that the stored map does
// not list. The **voters** of a map rule that out, so that a recovery can do without one server.
//
// Invariant: if an epoch of a later map has served, then two voters or participants of this map have adopted a later
// map or have ended. Two rules keep it:
//
//  1. An epoch with other participants than its predecessor has two voters among them. Nothing is acknowledged until
//     every participant has adopted the epoch.
//  2. The voters change in two maps. The second follows once two of the old voters have adopted the first, or have
//     provably ended. In between, rule 1 holds for both sets.
//
// A cluster of fewer than kMinVoterCount servers has no voters, because it must survive on a single server.
// tests/model/map_quorum.pml checks the rules, and journal/map-quorum.md has the alternatives.
namespace chainps {

inline constexpr size_t kMinVoterCount = 4;

/// Rule 1, for the epoch `next` that follows `current` in `map`.
bool has_enough_voters(const ClusterMap& map, const RangeConfig& current, const RangeConfig& next);

/// Tells whether the voters of `map` are changing, and whether rule 2 permits the second map.
VoterChange assess_voter_change(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                TimePoint now);

/// Takes the next step of rule 2 in `next`, which is `current` or its successor.
void update_voters(const ClusterMap& current, const Observations& observations, ClusterMap& next);

/// Returns the unavailable voters if the change waits for one of them, and otherwise none.
std::vector<ServerId> list_awaited_voters(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                          TimePoint now);

/// Whether no later epoch than those of `map` can have served, because all of its voters and `witnesses` but one are
/// among `confirmers`, which have confirmed it in their own processes.
bool has_voter_quorum(const ClusterMap& map, std::set<ServerId> witnesses, const std::set<ServerId>& confirmers);

}  // namespace chainps
