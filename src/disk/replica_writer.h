#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "disk/disk_context.h"
#include "disk/log_writer.h"
#include "range/range_log.h"
#include "range/stream_messages.h"

namespace chainps {

/// Returns about the size of a snapshot of `log`: its rows, staged fragments and retained entries.
uint64_t count_live_bytes(const RangeLog& log);

/// Keeps a complete replica on disk, for durability = "disk", a synced epoch or a stop.
///
/// The current file holds a snapshot, written like a copy stream while entries keep arriving, and every later entry.
/// A new snapshot replaces it once it has doubled, disk space runs short, or a write has failed. At every instant, the
/// newest file whose snapshot is complete holds all entries up to get_durable_index(), and the replica's epoch.
class ReplicaWriter final : public LogPersistence {
 public:
  /// Starts a snapshot of `log`, or continues the files of `sources`: the whole of a split, or the parts of a merge.
  ReplicaWriter(const DiskContext& disk, const Arc& arc, RangeLog& log,
                std::span<const ReplicaWriter* const> sources = {});

  [[nodiscard]] std::unique_ptr<LogPersistence> split_off(const Arc& arc, RangeLog& part) const override {
    return std::make_unique<ReplicaWriter>(disk_, arc, part, std::array{this});
  }
  [[nodiscard]] bool continues_merged_parts() const override { return continues_merged_parts_; }
  void append_entry(const Buffer& entry) override;
  void record_epoch(Epoch epoch) override;
  void suspend_writes() override;
  void start_snapshot() override;
  void compact_if_due() override;
  [[nodiscard]] uint64_t get_push_limit() const override;
  [[nodiscard]] uint64_t get_background_push_limit() const override;
  [[nodiscard]] std::optional<LogIndex> get_durable_index() const override;
  void set_observer(std::function<void()> observer) override { observer_ = std::move(observer); }
  /// Call it at once on a writer without `sources`, if its snapshot takes the place of the replica's save.
  void take_reserved_space() { next_->take_reserved_space(count_live_bytes(log_)); }
  /// Call it at once on a background writer that runs for longer than a drain. Without it, that limits no push.
  void enable_backpressure();
  [[nodiscard]] bool has_backpressure() const { return has_backpressure_; }
  /// Returns about what the first snapshot has yet to write.
  [[nodiscard]] uint64_t estimate_missing_bytes() const;
  /// Only the observer may call it. The file then has a durable snapshot, or continues one.
  [[nodiscard]] const LogWriter& get_current_file() const { return *current_; }
  [[nodiscard]] bool has_complete_snapshot() const { return current_ != nullptr; }
  /// Returns the files that hold the entries up to get_durable_index().
  [[nodiscard]] std::vector<DataFile> list_files() const {
    std::vector<DataFile> files = retired_files_;
    if (current_) files.push_back(current_->get_file());
    return files;
  }
  /// Returns the bytes that wait in memory for the disk.
  [[nodiscard]] uint64_t count_unsynced_bytes() const {
    uint64_t byte_count = 0;
    for (const LogWriter* writer : {current_.get(), next_.get()}) {
      if (writer != nullptr && !writer->has_failed())
        byte_count += writer->get_byte_count() - writer->get_synced_bytes();
    }
    return byte_count;
  }

 private:
  struct SnapshotStart {
    uint64_t live_bytes = 0;
    uint64_t appended_bytes = 0;
    uint64_t created_bytes = 0;
  };

  [[nodiscard]] std::optional<LogIndex> get_synced_index() const;
  [[nodiscard]] Buffer build_apply_message() const;
  std::unique_ptr<LogWriter> create_writer(DataFileKind kind);
  void append_frame(const Buffer& frame);
  void append_fragments(size_t credit_bytes);
  void append_next_fragment();
  void append_retained_entries(LogWriter& writer) const;
  void record_applied_index();

  void handle_sync(const LogWriter& writer);
  void handle_current_sync();
  void continue_snapshot();
  void retire_current_file();
  [[nodiscard]] bool is_compaction_due() const;

  const DiskContext& disk_;
  Arc arc_;
  RangeLog& log_;
  std::function<void()> observer_;
  LogIndex recorded_applied_index_{};
  /// Never kNoEpoch, which marks the files of format version 1. A rebuild assumes that such a file is current.
  Epoch epoch_{};
  Epoch synced_epoch_ = kFirstEpoch;
  uint64_t appended_bytes_ = 0;  // Of all entries and kStreamApply messages so far.

  std::vector<DataFile> retired_files_;  // Needed until a later snapshot is durable.
  std::optional<LogIndex> retired_index_;
  bool continues_merged_parts_ = false;
  bool has_backpressure_ = false;

  std::unique_ptr<LogWriter> current_;
  uint64_t snapshot_bytes_ = 0;  // The offset at which the snapshot of `current_` ends. 0 for a continuation.
  uint64_t epoch_bytes_ = 0;     // The offset in `current_` at which the record of `epoch_` ends.
  SnapshotStart current_start_;

  std::unique_ptr<LogWriter> next_;  // Its snapshot is incomplete.
  SnapshotStart next_start_;
  uint64_t copied_bytes_ = 0;  // The fragments and rows in `next_`.
  FragmentBacklog fragments_;
  RowScan scan_;
  uint64_t compensated_bytes_ = 0;  // Follows TableSet::get_created_bytes().
  std::shared_ptr<void> compaction_token_;
};

}  // namespace chainps
