#pragma once

#include <boost/container/flat_map.hpp>

#include <memory>
#include <vector>

#include "chain/replica.h"
#include "node/owner_prober.h"
#include "node/session_expiry.h"
#include "wire/stop_messages.h"

namespace chainps {

/// Per thread. Each buffers one step of its file, so this bounds the memory of a save.
inline constexpr ptrdiff_t kMaxActiveSaverCount = 32;

struct EarlySaveProgress {
  uint32_t unfinished_rank = kSnapshotRankCount;  // The lowest with an incomplete snapshot.
  bool is_current = true;                         // False if too much waits in memory for the disk.
};

/// The replicas of one server thread. Creates and drops them as the map changes, and routes frames to them.
class ReplicaSet {
 public:
  explicit ReplicaSet(const ServerContext& server)
      : server_(server), sweep_timer_(server.transport, [this] { sweep_rows(); }) {}

  /// Follows the server's map, which has replaced `previous_map`.
  /// Returns an error if `map` makes this thread a member of a range whose rows it lacks. That can happen only to a
  /// server without which the managers have recovered a lost map, and they evict it for its refusal.
  [[nodiscard]] Status validate_memberships(const ClusterMap& map) const;
  void adopt_map(const ClusterMap& previous_map);
  /// Starts the next early snapshots (see Replica) whose compute_snapshot_rank() is at most `max_rank`.
  EarlySaveProgress advance_early_save(uint32_t max_rank);
  /// Leaves the set empty.
  std::vector<std::unique_ptr<Replica>> release_replicas();

  /// `request` holds at least a RequestHeader.
  void route_request(Buffer request);
  /// Commits on the leading ranges of `notice` that this thread heads, and relays the remainder.
  void route_commit(CommitNotice notice);
  /// Drops a frame that is not of its range's current epoch.
  void route_link_frame(Link& link, Buffer frame);
  void notify_roles(void (LinkObserver::*handler)(Link&), Link& link);

  void handle_tick();
  /// Returns the workers that have left fragments staged on a range that this thread heads, and are no longer active.
  std::vector<WorkerId> sweep_fragments();
  /// Returns the workers that hold up others on the ranges that this thread heads: see OwnerProber and DiskAdmission.
  std::vector<WorkerId> probe_owners();
  /// Returns the expired workers of the headed range that has the most session records.
  std::vector<WorkerId> sweep_sessions();
  [[nodiscard]] std::vector<ReplicaReport> build_reports() const;
  [[nodiscard]] Replica* find_replica(RangeId range) const;

 private:
  using Replicas = boost::container::flat_map<RangeId, std::unique_ptr<Replica>>;

  /// Takes the replica for `config` from `previous`, splits it off from one of those, or creates it.
  std::unique_ptr<Replica> obtain_replica(Replicas& previous, const ClusterMap& previous_map,
                                          const RangeConfig& config) const;
  /// Takes one step of freeing expired rows.
  void sweep_rows();
  void route_gateway_request(Buffer request, uint32_t gateway_thread_index);

  const ServerContext& server_;
  Replicas replicas_;
  Timer sweep_timer_;
  RangeId swept_range_{};  // The replicas take turns, from this one on.
  SessionExpiry session_expiry_{server_};
  OwnerProber owner_prober_{server_};
  bool has_adopted_ranges_ = false;
};

}  // namespace chainps
