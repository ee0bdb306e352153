#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "chain/log_writer.h"
#include "range/row_scan.h"

namespace chainps {

class RangeLog;
struct ServerContext;

/// Keeps a complete replica on disk, for durability = "disk".
///
/// The current file holds a snapshot, written like a copy stream while entries keep arriving, and every later entry.
/// Once it has doubled, or a write has failed, a new snapshot replaces it. At every instant, the newest file whose
/// snapshot is complete holds all entries up to get_durable_index(), and the replica's epoch.
class ReplicaStore {
 public:
  /// Starts a snapshot of `log`. If `log` is a part of a split, `whole` is the store whose files it continues.
  ReplicaStore(const ServerContext& server, const Arc& arc, RangeLog& log, const ReplicaStore* whole = nullptr);

  /// Call it with each entry that the log has appended.
  void append_entry(const Buffer& entry);
  /// States that the log holds every entry acknowledged before `epoch`, and is a prefix of the log of `epoch`.
  /// A rebuild ranks files by this epoch first, because a longer log of an earlier epoch may end in dropped entries.
  void record_epoch(Epoch epoch);
  /// Keeps the files as they are until start_snapshot(), so that a rebuild may replace entries of the log.
  void suspend_writes();
  void start_snapshot();

  /// Returns nullopt until the first snapshot and the recorded epoch are durable. So a member acknowledges nothing in
  /// an epoch that its files do not name.
  [[nodiscard]] std::optional<LogIndex> get_durable_index() const;
  /// `observer`, which may be empty, is called when the durable index may have advanced.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

 private:
  /// No file has epoch 0, which marks those of format version 1. A rebuild assumes that such a file is current.
  static constexpr Epoch kFirstEpoch = 1;

  [[nodiscard]] std::optional<LogIndex> get_synced_index() const;
  [[nodiscard]] Buffer build_apply_message() const;
  std::unique_ptr<LogWriter> create_writer(DataFileKind kind);
  void append_frame(const Buffer& frame);
  void append_retained_entries(LogWriter& writer) const;
  void record_applied_index();

  void handle_sync(const LogWriter& writer);
  void handle_current_sync();
  void continue_snapshot();
  void retire_current_file();
  void compact_if_due();

  const ServerContext& server_;
  Arc arc_;
  RangeLog& log_;
  std::function<void()> observer_;
  LogIndex recorded_applied_index_ = 0;
  Epoch epoch_ = 0;
  Epoch synced_epoch_ = kFirstEpoch;

  std::vector<DataFile> retired_files_;  // Needed until a later snapshot is durable.
  std::optional<LogIndex> retired_index_;

  std::unique_ptr<LogWriter> current_;
  uint64_t snapshot_bytes_ = 0;  // The offset at which the snapshot of `current_` ends. 0 for a continuation.
  uint64_t epoch_bytes_ = 0;     // The offset in `current_` at which the record of `epoch_` ends.

  std::unique_ptr<LogWriter> next_;  // Its snapshot is incomplete.
  RowScan scan_;
  uint64_t compensated_bytes_ = 0;  // Follows TableSet::get_created_bytes().
  std::shared_ptr<void> compaction_token_;
};

}  // namespace chainps
