#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "node/replica_saver.h"
#include "wire/stop_messages.h"

namespace chainps {

/// What the threads of a stopping server have saved. Each adds its part.
struct SaveProgress {
  static constexpr uint32_t kNoTier = UINT32_MAX;

  uint32_t unfinished_tier = kNoTier;    // The lowest of any thread.
  uint32_t unfinished_thread_index = 0;  // The first thread that has it.
  bool are_files_durable = true;
  bool may_write_marker = true;
  StopMarker marker;  // With the files that are durable.
};

/// Carries the data of one server thread to the next process on its data directory.
///
/// Each thread ends its roles for good, and then writes its replicas, joiner logs and map. One of them writes the stop
/// marker, which lists the durable files and their lengths. Those files are the *final* state of their server id. They
/// are exactly as current as that server would be had it only paused, and are used in the same way: by a rebuild, while
/// the map names the id, and together with a joiner log of every later epoch.
///
/// SIGKILL may end the save at any time. The whole process therefore saves one *tier* of replicas after another, in the
/// order of compute_snapshot_rank(), and replaces the marker as files become durable.
///
/// Invariant: of each range, a marker lists the joiner log, and either the final snapshot or every entry that the
/// server has synced as a member. A rebuild notices a missing snapshot, but would take a missing log for an epoch
/// without entries. Joiner logs thus come first, and then the replicas whose logs continue in a snapshot.
///
/// Until a restart's repair ends, the directory also has the snapshots of the previous stop. Each is removed once its
/// replacement is durable. Unless both saves fit, the process writes these replacements one at a time.
///
/// With durability = "disk", all that was acknowledged is on disk already, and nothing is written unless
/// restart_save() is called.
class OrderlyStop {
 public:
  /// Ends the roles of `replicas`. The caller stores map `map_version` in the data directory, unless that is 0.
  OrderlyStop(const ServerContext& server, std::vector<std::unique_ptr<Replica>> replicas, MapVersion map_version);

  /// Whether the thread had a role, an idle replica or a joiner log in any range.
  [[nodiscard]] bool holds_data() const { return !replicas_.empty(); }
  /// Call it on each thread, in the order of their indexes.
  void add_progress(SaveProgress& progress) const;
  /// Call it on each thread, with the progress of all. No replica is written before the first call.
  void permit_writes(const SaveProgress& progress);
  /// Call it on every thread once the process has opened its data directory again. Writes all files again from memory,
  /// with either durability. The caller stores the map again.
  void restart_save();
  /// Call it on one thread, with the progress of all. Repeat these three calls until the phase is kStopped: failed
  /// writes are retried.
  void write_marker(const SaveProgress& progress);
  [[nodiscard]] StopNotice build_notice() const;

 private:
  struct PlannedSave {
    Replica* replica = nullptr;
    ReplicaSaver::Part part{};
    uint32_t tier = 0;
    bool is_replacement = false;  // Of an earlier snapshot.
  };

  [[nodiscard]] bool is_saved(size_t index) const { return index < savers_.size() && savers_[index].is_finished(); }
  [[nodiscard]] bool writes_files() const { return !server_.is_durable() || restart_count_ > 0; }
  void remove_replaced_snapshots();
  void start_savers();
  void handle_marker_write(uint64_t restart_count, bool is_complete, const Status& status);

  const ServerContext& server_;
  std::vector<std::unique_ptr<Replica>> replicas_;
  std::vector<PlannedSave> saves_;  // In the order of their tiers.
  MapVersion map_version_;
  std::deque<ReplicaSaver> savers_;  // Of the first elements of `saves_`.
  Timer saver_timer_;
  std::optional<uint32_t> permitted_tier_;
  std::optional<uint32_t> exclusive_tier_;  // The threads with a lower index have finished it.
  uint32_t unfinished_tier_ = 0;
  std::vector<SavedFile> listed_files_;  // In the latest marker.
  TimePoint next_marker_time_;
  uint64_t restart_count_ = 0;
  bool has_space_for_all_replicas_ = false;
  bool has_checked_synced_snapshots_ = false;
  bool is_writing_marker_ = false;
  StopPhase phase_ = StopPhase::kSaving;
};

}  // namespace chainps
