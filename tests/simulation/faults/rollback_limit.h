#pragma once

#include "simulation.h"

namespace chainps::simulation {

/// Excludes the rollbacks of the store that docs/guarantees.md calls undetectable. Whether a rollback is
/// one depends on the faults after it, so this decides when the managers continue from an old map. If it is, the store
/// receives the latest map instead.
///
/// It counts only the servers that a recovery must wait for, and takes any other holder of a newer map for unreachable.
/// scenarios/store_restart_test.cc checks that each kind of reachable holder prevents the rollback.
void exclude_undetectable_rollbacks(Simulation& simulation);

}  // namespace chainps::simulation
