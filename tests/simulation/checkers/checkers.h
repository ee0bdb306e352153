#pragma once

#include <functional>

#include "ring/cluster_map.h"
#include "workload/history.h"

// One checker per guarantee. Each throws a Violation, and shares no logic with the servers or the session.
// checkers/frame_monitor.h checks the fifth guarantee while the simulation runs.
namespace chainps::simulation {

class Cluster;
class Simulation;
struct Checkpointer;
struct SimulatedServer;
struct VirtualDisk;

inline constexpr Duration kMaxCallDuration = 2s;

/// An acknowledged push is applied exactly once, and all readers agree on the order of a row's pushes.
void check_exactly_once(const History& history);
/// A pull reflects its worker's acknowledged pushes and what flush and sync promise, and rows never go backward.
void check_freshness(const History& history);
/// An unacknowledged push is applied on all its rows or on none, and a restarted worker learns which.
void check_atomicity(const History& history);
/// No call takes longer than kMaxCallDuration. It holds only if the failed servers can be replaced.
void check_latency(const History& history);
/// The synced files of a confirmed checkpoint hold whole pushes: exactly those up to each named worker's recorded step,
/// and all that were acknowledged before it started.
void check_checkpoint(const History& history, const Checkpointer& checkpointer, const VirtualDisk& disk);

/// Reads the table of workload/churn.h after Simulation::finish(). Each row is as its last applied write
/// left it, or absent after a deletion, also in the confirmed checkpoints. Each push has met one definition, which is
/// no older than the alterations that had returned before it began.
void check_churn_rows(Simulation& simulation);
/// Reads the table of workload/shared_rows.h after Simulation::finish(). An assignment or deletion has erased all
/// writes that had returned before it began, and none that began after it had returned, whichever workers made them.
void check_write_order(Simulation& simulation);
/// A table that only one worker changes is as that worker's last call left it, whatever copies of requests ran later.
void check_private_tables(const History& history, const std::vector<TableRecord>& listed_tables);
/// A server thread that sends `heartbeat_frame` reports no anonymous worker as expired that is connected to it.
/// `list_hellos` returns the first frame of each of its accepted connections. Records the reports in `history`.
void check_expired_workers(History& history, const Buffer& heartbeat_frame,
                           const std::function<std::vector<Buffer>()>& list_hellos);

/// A call fails only for a reason that the injected faults justify.
void check_errors(const History& history, bool was_loss_reported);
/// The members of `range` have the same rows and session records. It must be repaired and idle.
void check_identical_replicas(Cluster& cluster, const RangeConfig& range);
/// Stands in for the final pull if another range is unavailable, so that staged pushes cannot be decided: `range` has
/// applied or staged each acknowledged push. It applies the head's staged fragments, so the simulation must end.
void check_stored_pushes(const History& history, Cluster& cluster, const RangeConfig& range);
/// Memory is reserved only for pending pushes. The cluster must be repaired and idle.
void check_memory_reservations(Cluster& cluster);
/// The logs of `server`, and its retained, staged and waiting requests, fit `spare_bytes`, apart from a few requests
/// and one push per replica. It holds at any time.
void check_memory_bound(const SimulatedServer& server, size_t spare_bytes, size_t max_request_bytes);

}  // namespace chainps::simulation
