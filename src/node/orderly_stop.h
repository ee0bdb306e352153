#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "node/replica_saver.h"
#include "wire/stop_messages.h"

namespace chainps {

/// Carries the data of one server thread to the next process on its data directory.
///
/// Each thread ends its roles for good, and then writes its replicas, joiner logs and map. When all have, one of them
/// writes the stop marker, which lists the files and their lengths. So those files are the complete, *final* state of
/// their server id. They are exactly as current as that server would be had it only paused, and are used in the same
/// way: by a rebuild, while the map names the id, and together with a joiner log of every later epoch.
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
  /// Call it once the files of all threads with a lower index are durable.
  void permit_replacements();
  /// Call it on every thread once the process has opened its data directory again. Writes all files again from memory,
  /// with either durability. The caller stores the map again.
  void restart_save();
  /// Failed writes are retried until this is true.
  [[nodiscard]] bool are_files_durable() const;
  /// Call it once the files are durable.
  void add_files(StopMarker& marker) const;
  /// Call it on one thread, with the files of all, and repeat it until the phase is kStopped.
  void write_marker(const StopMarker& marker);
  [[nodiscard]] StopNotice build_notice() const;

 private:
  [[nodiscard]] bool writes_files() const { return !server_.is_durable() || restart_count_ > 0; }
  void remove_replaced_snapshots();
  void start_savers();
  void handle_marker_write(uint64_t restart_count, const Status& status);

  const ServerContext& server_;
  std::vector<std::unique_ptr<Replica>> replicas_;
  MapVersion map_version_;
  std::deque<ReplicaSaver> savers_;  // Of the first replicas.
  Timer saver_timer_;
  size_t first_replacement_index_ = 0;  // The replicas from this index on replace an inherited snapshot.
  uint64_t restart_count_ = 0;
  bool has_space_for_all_replicas_ = false;
  bool are_replacements_permitted_ = false;
  bool has_checked_synced_snapshots_ = false;
  bool are_replicas_saved_ = false;
  bool is_writing_marker_ = false;
  StopPhase phase_ = StopPhase::kSaving;
};

}  // namespace chainps
