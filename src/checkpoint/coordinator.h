#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "checkpoint/task_poller.h"
#include "session/range_call.h"
#include "session/router.h"
#include "wire/manager_messages.h"

namespace chainps {

struct CheckpointOptions {
  std::string directory;   // As the servers see it.
  bool is_shared = false;  // All servers see one directory, so only the head writes a range. Otherwise all members do.
  std::function<int64_t()> read_unix_time_s;  // Optional.
  /// Runs, if set, once the range files are synced. An error aborts the attempt.
  std::function<Status(const ClusterMap&, const Manifest&)> check_files;
  std::function<void()> before_publication;  // Runs, if set, once only the manifest remains to be written.
  std::optional<CheckpointParent> parent;    // Each replica that knows its changes since then writes only those.
  /// The range files are not durable, and need not reach a disk. Invariant: the catalog lists no such checkpoint.
  bool is_volatile = false;
  std::optional<ClusterId> cluster_id;  // Another cluster fails the attempt with kWrongCluster.
};

/// One attempt to write a checkpoint that holds whole pushes, while training continues:
///
///  1. Each range is scanned into a file, which also receives the range's log entries from then on. If
///     a server fails or a range moves or splits meanwhile, only the ranges that have lost a file are scanned again.
///  2. After a sync, each file gets a stop mark. The cut is each worker's highest commit at any mark.
///  3. A push in the cut is staged on all its ranges by now, so after a barrier the files hold it. They are synced.
///  4. Every server promises to keep its files. The checkpoint is then complete, whichever server fails afterwards.
///  5. Every server writes the same manifest, which records the cut. A reader applies the pushes up to it, and no
///  others.
class CheckpointCoordinator {
 public:
  CheckpointCoordinator(Transport& transport, const std::vector<std::string>& manager_addresses,
                        CheckpointOptions options);
  /// Aborts an unfinished attempt.
  ~CheckpointCoordinator() { finish_attempt({StatusCode::kCancelled}); }

  /// Set once the attempt has ended. kUnavailable means that a server has failed or a range has moved or split
  /// after the scan, or that a table was dropped during the cut.
  [[nodiscard]] const std::optional<Status>& get_outcome() const { return outcome_; }
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  /// Whether a server may have written the manifest, whatever the outcome. All range files are then synced and kept.
  [[nodiscard]] bool may_be_published() const { return phase_ == CheckpointPhase::kPublish; }
  /// Nullopt until a manager has answered.
  [[nodiscard]] std::optional<ClusterId> get_cluster_id() const { return options_.cluster_id; }
  /// Changes while the attempt makes progress.
  [[nodiscard]] uint64_t get_progress() const;
  [[nodiscard]] const ManagerCaller& get_managers() const { return managers_; }

 private:
  void start_scan(const OpenSessionResponse& response);
  /// Gives the ranges of the newest map to the threads that are to scan them.
  void assign_ranges();
  [[nodiscard]] bool is_scanning() const { return phase_ == CheckpointPhase::kScan && !is_between_phases_; }
  [[nodiscard]] Status check_tasks();
  void handle_tick();
  void suspend_merging();
  [[nodiscard]] Status check_map();
  void finish_phase();
  void start_cut(const Status& status);
  /// Returns the completion of a barrier, which starts `phase` at the barrier's indexes.
  Completion continue_with_phase(CheckpointPhase phase);
  void build_manifest(const TableResponse& catalog);
  void publish_manifest();
  void check_publication();
  void start_phase(CheckpointPhase phase, const std::function<void(CheckpointTaskPoller::Peer&)>& edit_request);
  void finish_attempt(const Status& status);

  Transport& transport_;
  CheckpointOptions options_;
  ManagerCaller managers_;
  uint64_t catalog_call_id_ = 0;
  ClusterMap scan_map_;                    // Of the last assignment.
  std::set<std::string> assigned_names_;   // Of all files that were ever assigned.
  std::optional<TimePoint> failure_time_;  // Of a task whose server is still in the map.
  std::unique_ptr<Router> router_;
  std::unique_ptr<RangeCall> barrier_;
  std::unique_ptr<RangeCall> merge_suspension_;
  std::unique_ptr<CheckpointTaskPoller> tasks_;
  CheckpointPhase phase_ = CheckpointPhase::kScan;
  bool is_between_phases_ = false;
  uint64_t tick_count_ = 0;
  uint64_t cut_tick_count_ = 0;  // Since the first barrier.
  std::set<TableId> dropped_before_cut_;
  Manifest manifest_;
  std::optional<Status> outcome_;
  Timer tick_timer_;
};

}  // namespace chainps
