#pragma once

#include <memory>
#include <vector>

#include "chain/joiner_log.h"
#include "chain/member.h"
#include "chain/rebuild.h"
#include "chain/role.h"
#include "chain/synced_epoch_writer.h"

namespace chainps {

/// All that a server holds of one range. It carries the data from each epoch's role to the next.
class Replica {
 public:
  /// `initial_log` is the replica of a member that has no earlier role: that of a new cluster, a split or a merge.
  Replica(const ServerContext& server, std::unique_ptr<RangeLog> initial_log)
      : server_(server), idle_log_(std::move(initial_log)) {}
  /// For a server that had no part in the range in `previous_epoch`.
  Replica(const ServerContext& server, Epoch previous_epoch) : server_(server), config_{.epoch = previous_epoch} {}
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  /// Whether `server` has anything to do or to keep for the range.
  static bool is_needed(const RangeConfig& config, ServerId server);

  [[nodiscard]] bool has_all_rows() const;
  void adopt_config(const RangeConfig& config);
  void handle_tick();
  /// Ends this replica's role, and returns the replica that is to adopt `part`, a range split off from this one.
  std::unique_ptr<Replica> split_off(const RangeConfig& part);
  /// Whether this is the sealed replica that the merge has taken `part` for.
  [[nodiscard]] bool is_merged_part(const MergedPart& part) const;
  /// Ends the roles of `parts`, the replicas of `merged.merged_parts`, and returns the one that is to adopt `merged`.
  static std::unique_ptr<Replica> merge_parts(std::span<Replica* const> parts, const RangeConfig& merged);
  /// A head answers RETRY to all that it has not completed, so that the clients look for the new head at once.
  void leave_chain();
  /// Starts the final snapshot of a member that is still serving, unless its replica is on disk anyway. The snapshot
  /// follows the log until stop_serving(), and is removed if the server leaves the range first.
  void start_early_snapshot();
  /// The same without a stop in sight. Pushes to the range then wait whenever the snapshot falls behind.
  void start_background_snapshot();
  void discard_background_snapshot();
  /// Returns null unless either has begun.
  [[nodiscard]] const ReplicaWriter* get_early_snapshot() const { return early_snapshot_.get(); }
  /// Ends the role for good. get_log() then returns the most advanced complete replica, or null.
  void stop_serving();
  /// Whether some acknowledged entries are on disk only in the snapshot of a synced epoch. Otherwise the logs have all
  /// that this server has synced. After stop_serving(), no log comes to end in a snapshot.
  [[nodiscard]] bool has_synced_snapshot() const { return synced_snapshot_.file != nullptr; }
  /// Call it after stop_serving(). Returns whether the final snapshot will replace another one in the data directory.
  /// If so, it ends the writes of a synced epoch, which would compete for the free space.
  bool prepare_snapshot_replacement();
  /// Call it once after stop_serving(), with durability = "memory". Returns null unless there is a complete replica.
  std::unique_ptr<ReplicaWriter> start_final_snapshot();
  /// Call it after stop_serving(), once the map is stored. Removes the snapshots that precede the durable
  /// `final_snapshot` or, if that is null, the snapshot of a synced epoch.
  void remove_replaced_snapshots(const DataFile& final_snapshot);
  /// Returns the sessions whose fragments have waited since the previous call. Returns none unless this server has been
  /// the head for long enough that every live owner has connected to it.
  std::vector<SessionRecord> sweep_fragments();

  [[nodiscard]] const RangeConfig& get_config() const { return config_; }
  [[nodiscard]] Role* get_role() const { return role_.get(); }
  /// Returns null unless this server is the head.
  [[nodiscard]] Member* get_head() const { return head_; }
  [[nodiscard]] RangeLog* get_log() const { return role_ ? role_->get_log() : idle_log_.get(); }
  [[nodiscard]] const JoinerLog& get_joiner_log() const { return joiner_log_; }
  [[nodiscard]] ReplicaReport build_report() const;

 private:
  /// With `keeps_log`, the role's replica becomes `idle_log_`.
  void end_role(bool keeps_log);
  /// Leaves the rows in `idle_log_`, for the replicas of other arcs to take.
  void end_arc();
  [[nodiscard]] bool may_write_early_snapshot(const RangeConfig& config) const;
  std::unique_ptr<ReplicaWriter> release_early_snapshot();
  void start_epoch(const RangeConfig& config);
  /// Updates `former_files_` if the files of `idle_log_` have all that it has applied.
  void record_former_files();
  void unload_former_replica_if_due();
  void drop_idle_log();
  void start_replay_log(Epoch first_epoch);
  [[nodiscard]] bool is_replay_log_useful(const RangeLog& log) const;
  std::unique_ptr<Role> create_role(std::unique_ptr<RangeLog> partial_copy);

  const ServerContext& server_;
  RangeConfig config_;
  std::unique_ptr<RangeLog> idle_log_;  // A complete replica that no role is using.
  /// With durability = "disk", the files of the replica that this server had as a member, once `idle_log_` has been
  /// unloaded or a rebuild has changed it.
  ReplicaFiles former_files_;
  std::optional<TimePoint> unload_time_;
  JoinerLog joiner_log_{server_};
  SyncedSnapshot synced_snapshot_;
  std::unique_ptr<Role> role_;
  std::unique_ptr<ReplicaWriter> early_snapshot_;  // Of get_log().
  Member* head_ = nullptr;
  TimePoint owner_connect_deadline_;
};

}  // namespace chainps
