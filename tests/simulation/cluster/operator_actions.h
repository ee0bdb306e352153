#pragma once

#include "simulation.h"
#include "wire/admin_messages.h"

namespace chainps::simulation {

/// Sends the request once to every manager, and ignores the responses.
void request_server_action(Simulation& simulation, ServerAction action, const SimulatedServer& server);

/// Restarts the store from `backup`, and marks its map as the etcd client does when it detects that.
/// With kRestart, the backup consists of block-level images, so the managers see only a restart.
void restore_store(Simulation& simulation, const VirtualStore::Records& backup,
                   RecoveryCause cause = RecoveryCause::kRollback);

/// From now on, an operator removes the dead servers that a recovery of the map waits for, and those whose empty disks
/// block a rebuild.
void start_removing_dead_witnesses(Simulation& simulation);

/// Stores a map that splits a range after `position`, as one more manager would. Returns false if none could now.
bool try_split_range(Simulation& simulation, RingPosition position);
/// Publishes a plan to undo every split, which the managers then carry out. Fails if that changes nothing.
bool try_plan_merges(Simulation& simulation);
/// Publishes a plan without merges, so that the managers end their seals. Fails if that changes nothing.
bool try_cancel_merges(Simulation& simulation);

/// Stores `map`, a changed copy of the latest map, as the next version, and sends it to the managers.
void publish_successor_map(Simulation& simulation, ClusterMap map);

/// Whether all participants of an epoch after those of `old_map` have adopted it, so that it could answer requests.
bool has_later_epoch_served(Cluster& cluster, const ClusterMap& old_map);

/// Sends `chainps remove --accept-data-loss` once.
void accept_loss_of_server(Simulation& simulation, const SimulatedServer& server);

/// Runs the `chainps remove` command that `status` prints for the first stalled range with one. Returns its servers.
std::vector<ServerId> run_advised_removal(Simulation& simulation);

}  // namespace chainps::simulation
