#pragma once

#include "membership/decision/map_decision.h"

// Decides which servers are in the ring, and which tokens they own. decide_range() then moves the replicas.
namespace chainps {

/// Gives the tokens of failed and restarting servers to spares, first to their own new processes. While a range
/// lacks a participant, it does the same for a server that has too little memory for its share.
void assign_spares(MapDecision& decision, const Observations& observations);

/// Returns restarted servers to a stable ring if the spares that replaced them have left the chains too few failure
/// domains. It does nothing unless every server has memory for the replicas that it would gain.
void restore_failure_domains(MapDecision& decision, const Observations& observations);

/// Adds the idle servers to the ring, except as many as were started as spares. Once the map is idle, it drops the
/// silent servers, and makes their substitutes permanent. Waits for running copies and, unless it adds servers,
/// for the end of an overload.
void resize_ring(MapDecision& decision, const Observations& observations);

/// Revises the planned chains and, if servers have left the ring, plans merges. A split that a copy prevents is left to
/// a later resize_ring().
void rebalance_ring(MapDecision& decision, const ShareLimits& limits, size_t removed_server_count,
                    double domain_fill_fraction = kMaxDomainFillFraction);

/// Returns whether no server waits for its share, and no replica is to move or merge under the current plan.
/// Invariant: this depends on nothing that an overload defers, so it is the condition for work that must not wait long.
bool has_finished_moves(const ClusterMap& map);

/// Returns whether the moves have finished, and the plan needs no revision to even out the shares.
bool is_settled(const ClusterMap& map);

}  // namespace chainps
