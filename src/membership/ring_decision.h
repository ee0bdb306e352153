#pragma once

#include "membership/map_decision.h"

// Decides which servers are in the ring, and which tokens they own. decide_range() then moves the replicas.
namespace chainps {

/// Gives the tokens of failed and restarting servers to spares, first to their own new processes. While a range
/// lacks a participant, it does the same for a server that has too little memory for its share.
void assign_spares(MapDecision& decision, const Observations& observations);

/// Returns restarted servers to a settled ring if the spares that replaced them have left the chains too few failure
/// domains. It does nothing unless every server has memory and disk space for the replicas that it would gain.
void restore_failure_domains(MapDecision& decision, const Observations& observations);

/// Adds the idle servers to the ring, except as many as were started as spares. Waits for running copies.
void grow_ring(MapDecision& decision, const Observations& observations);

/// Evens out the tokens. A split that a copy or a memory limit prevents is left to a later grow_ring().
void rebalance_ring(MapDecision& decision, const ShareLimits& limits);

/// Returns whether no server waits for its share, and every range has its target chain and no joiner.
bool is_settled(const ClusterMap& map);

}  // namespace chainps
