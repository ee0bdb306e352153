#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "disk/disk_budget.h"
#include "disk/stop_marker.h"
#include "ring/cluster_map.h"
#include "wire/control_messages.h"
#include "wire/file_system.h"
#include "wire/transport.h"

namespace chainps {

enum class DataFileKind : uint8_t {
  kSnapshot,      // A copy stream of a replica, and the entries after it.
  kContinuation,  // The sorted entries of one part of a split range. They continue the file of the whole.
  kJoinerLog,
  kStopMarker,  // Its server has stopped, and the files that it lists hold all that it had. See OrderlyStop.
  // Empty, and only with durability = "memory". It tells the directory of a crashed server that had synced nothing from
  // a new one.
  kStartMarker,
};

/// The name of a file in a server's data directory.
struct DataFileName {
  ClusterId cluster{};
  MapVersion map_version{};  // With `number`, orders the files of one range by creation.
  uint64_t number = 0;
  ServerId server{};
  Arc arc;
  DataFileKind kind{};

  static std::optional<DataFileName> parse_text(std::string_view text);
  static DataFileName make_start_marker(ServerId server) {
    return {.server = server, .arc = {0, UINT64_MAX}, .kind = DataFileKind::kStartMarker};
  }
  [[nodiscard]] std::string format_text() const;
  [[nodiscard]] bool is_marker() const {
    return kind == DataFileKind::kStopMarker || kind == DataFileKind::kStartMarker;
  }

  auto operator<=>(const DataFileName&) const = default;
};

/// The path of a file that this process created. The file is removed once nothing holds it.
using DataFile = std::shared_ptr<const std::string>;

struct InheritedFile {
  DataFileName name;
  uint64_t min_byte_count = 0;  // It is corrupt unless this much is valid.
};

struct DataDirectoryOptions {
  std::string path;
  std::vector<std::string> file_names;                         // The entries of the directory when the process started.
  std::map<ServerId, std::optional<StopMarker>> stop_markers;  // Those that list files. nullopt if one is corrupt.

  /// Fills `stop_markers`. `read_file` returns the content of the file at a path.
  void read_stop_markers(const std::function<Buffer(const std::string&)>& read_file);
  /// Sets the lists of earlier processes in `info`, whose `durability` is set.
  void add_predecessors(ServerInfo& info) const;
  /// Returns the earlier processes that have left a file of `kind`.
  [[nodiscard]] std::vector<ServerId> list_writers(DataFileKind kind) const;
  [[nodiscard]] std::vector<ServerId> list_stopped_servers() const { return list_writers(DataFileKind::kStopMarker); }
  /// Whether an earlier process has left data of any cluster, by a stop or in a synced epoch.
  [[nodiscard]] bool has_cluster_files() const;
};

/// One server thread's view of the data directory. It names the files and removes those that nothing needs.
/// The files that earlier processes left are called inherited. Destroying it removes nothing.
class DataDirectory {
 public:
  /// `map` is the thread's current map.
  DataDirectory(FileSystem& file_system, const DataDirectoryOptions& options, const Transport& transport,
                const ClusterMap& map, ServerId server);

  [[nodiscard]] FileSystem& get_file_system() const { return file_system_; }
  DataFile allocate_file(const Arc& arc, DataFileKind kind);
  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] std::string get_path(const DataFileName& name) const;
  /// Returns this cluster's inherited files of `range`, oldest first. With durability = "memory", these are the files
  /// that stop markers list, even if they are missing, and those of the crashed participants of synced epochs.
  [[nodiscard]] std::vector<InheritedFile> list_inherited_files(const RangeConfig& range) const;
  /// Returns those of `writer`, followed by the replacements of its missing snapshot.
  [[nodiscard]] std::vector<InheritedFile> list_replica_files(const RangeConfig& range, ServerId writer) const;
  /// Records that the replica of `arc` in the files of `writer` ends at `position`. Returns kDataLoss if an earlier
  /// read got further: the managers may have chosen these files for that position.
  [[nodiscard]] Status record_replica_position(const Arc& arc, ServerId writer, LogPosition position);
  /// Returns kDataLoss if a corrupt stop marker may have listed further files of `range`.
  [[nodiscard]] Status check_stop_markers(const RangeConfig& range) const;
  [[nodiscard]] bool has_own_files() const { return !own_files_.empty(); }
  [[nodiscard]] bool has_inherited_files(ClusterId cluster) const;
  /// Whether data or a stop marker remains, so that the next process would start from the stored map.
  [[nodiscard]] bool has_data_files() const;
  /// Whether the stop marker of the earlier process `server` lists no snapshot of `range`, as after a SIGKILL during
  /// its save. It then lists all that the process has logged as a member: see OrderlyStop.
  [[nodiscard]] bool has_stopped_without_snapshot(ServerId server, const RangeConfig& range) const;
  /// Whether the earlier process `server` stopped before its first map, and left nothing but its marker.
  [[nodiscard]] bool has_stopped_without_map(ServerId server) const;

  void remove_released_files();
  /// Whether the budget does not show the space of every released file yet.
  [[nodiscard]] bool has_unreclaimed_files() const;
  /// Removes the inherited files of the servers that their ranges no longer name. Another cluster's files stay.
  void remove_obsolete_inherited_files();
  /// Removes the files of the clusters that restores have replaced by this one. Call it once the restore has finished.
  void remove_replaced_cluster_files();

  /// Call it once this process has a durable replica of `arc`. Removes the inherited snapshots of just that arc and,
  /// with durability = "disk", the logs that no stop marker can list. A listed log must stay readable.
  void remove_superseded_files(const Arc& arc);

  /// Whether remove_replaced_snapshots() has a file of `range` to remove.
  [[nodiscard]] bool has_replaceable_snapshot(const RangeConfig& range) const;
  /// Removes the snapshots of `range` that earlier stops left. The snapshot `replacement` and the map must be
  /// durable, and this process may remove `replacement` only for a later durable one.
  ///
  /// Invariant: a rebuild that needs a removed snapshot reads `replacement` instead, even if this process never writes
  /// its stop marker. A complete replica of a later process has every acknowledged entry of an earlier one.
  void remove_replaced_snapshots(const RangeConfig& range, const DataFile& replacement);

  /// Each LogWriter of the thread holds a copy, so the use count shows their number.
  [[nodiscard]] const std::shared_ptr<void>& get_writer_token() const { return writer_token_; }

  void record_free_bytes(uint64_t free_bytes);
  /// From now on the budget counts the replicas of which this server is the first writer.
  void record_background_snapshot() {
    budget_.include_first_copies();
    budget_.adopt_map(map_, server_);
  }
  /// Call it periodically. Keeps the budget current while the thread syncs no file.
  void update_budget();
  /// Call it periodically while a replica admits no push for lack of space. Unless it `awaits_snapshot`, a lasting
  /// shortage counts as a write error.
  void await_free_space(bool awaits_snapshot);
  /// As of the thread's last sync or update.
  [[nodiscard]] const DiskBudget& get_budget() const { return budget_; }

  void record_write_error(const Status& status);
  /// Returns an empty string unless a write has failed recently.
  [[nodiscard]] std::string get_write_error() const;
  /// The same without the errors about deleted files, which a stop writes again.
  [[nodiscard]] std::string get_save_error() const {
    return write_error_.code == StatusCode::kDataLoss ? "" : get_write_error();
  }

 private:
  /// Every inherited file is removed here, after its invariants are checked.
  void remove_inherited_file(const DataFileName& name);
  [[nodiscard]] DataFileName get_name(const DataFile& file) const;
  /// Whether this thread keeps a snapshot of its own that contains `arc`.
  [[nodiscard]] bool holds_snapshot(const Arc& arc) const;
  void update_stop_markers();
  void find_replacement_snapshots();
  /// Whether `server` has stopped with format version 2, whose markers list no files.
  [[nodiscard]] bool has_empty_stop_marker(ServerId server) const;
  /// Counts the inherited snapshots of `writer` that contain `arc`.
  [[nodiscard]] size_t count_snapshots(ServerId writer, const Arc& arc) const;
  /// Whether a rebuild of `range` reads `name` although no stop marker lists it.
  [[nodiscard]] bool is_usable_unlisted(const DataFileName& name, const RangeConfig& range) const;
  [[nodiscard]] bool is_replaceable_snapshot(const DataFileName& name, const RangeConfig& range) const;

  FileSystem& file_system_;
  const Transport& transport_;
  const ClusterMap& map_;
  ServerId server_;
  std::string path_;
  std::vector<DataFileName> inherited_files_;
  std::vector<DataFileName> stop_markers_;  // Those among `inherited_files_`.
  std::map<ServerId, std::optional<StopMarker>> marker_contents_;
  /// For an inherited snapshot, the stopped servers whose earlier one of the same arc is missing.
  std::map<DataFileName, std::vector<ServerId>> replaced_writers_;
  std::map<std::pair<Arc, ServerId>, LogPosition> replica_positions_;
  std::vector<DataFile> own_files_;
  std::set<Arc> replaced_arcs_;  // Their stop markers rely on a snapshot among `own_files_`.
  std::shared_ptr<void> writer_token_ = std::make_shared<bool>();
  uint64_t last_number_ = 0;
  DiskBudget budget_;
  MapVersion budget_map_version_{};
  size_t pending_removal_count_ = 0;
  bool is_space_awaited_ = false;  // Since the last measurement began.
  /// Since then no snapshot has been awaited, and the free space has stayed at about `shortage_free_bytes_`.
  TimePoint shortage_start_time_;
  TimePoint shortage_time_;  // Of the last call of await_free_space().
  uint64_t shortage_free_bytes_ = UINT64_MAX;
  TimePoint next_measurement_time_ = TimePoint::min();  // TimePoint::max() during a measurement.
  Status write_error_;
  TimePoint write_error_time_;
};

}  // namespace chainps
