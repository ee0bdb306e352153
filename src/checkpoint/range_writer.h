#pragma once

#include "checkpoint/change_scan.h"
#include "range/stream_messages.h"
#include "wire/record_file.h"

namespace chainps {

/// Lets the replica write increments on `checkpoint`.
///
/// Invariant: the replica has applied no entry beyond the stop mark of the range's files, so those hold every row that
/// does not change from now on.
void add_checkpoint_mark(RangeLog& log, CheckpointId checkpoint);

/// Writes one replica to a range file, outside the acknowledgement path: a snapshot of the sessions, then chunks of
/// rows interleaved with each entry as it is applied, then a stop mark and the entries that follow it.
/// A second stop mark names the last entry that counts, so that all replicas of a range yield the same rows.
class RangeWriter final : private LogFollower {
 public:
  /// Extends `cut` to every push of which the rows at the stop mark hold a part. Writes an increment if the
  /// replica knows its changes since `parent`.
  RangeWriter(RangeId range, RangeLog& log, std::unique_ptr<OutputFile> file, Cut& cut,
              std::optional<CheckpointId> parent = {});
  ~RangeWriter() override { detach_log(); }

  // The steps, in order. Repeat each until it returns true. The last two wait until `barrier_index` is applied.
  bool try_scan(size_t chunk_bytes);
  bool try_stop(LogIndex barrier_index, CheckpointId checkpoint);
  bool try_sync(LogIndex barrier_index);

  /// Whether `log` is the replica being written, or the file needs no further entries. Check it before each step.
  [[nodiscard]] bool can_continue(const RangeLog* log) const { return is_closed_ || (log != nullptr && log == log_); }
  /// Whether the file has ended, and its sync has succeeded.
  [[nodiscard]] bool is_finished() const { return is_closed_ && sync_status_.has_value() && sync_status_->is_ok(); }
  /// As of the end of the file.
  [[nodiscard]] const RangeSnapshot& get_final_snapshot() const { return final_snapshot_; }
  [[nodiscard]] bool is_increment() const { return changes_ != nullptr; }
  [[nodiscard]] const RecordWriter& get_records() const { return records_; }
  [[nodiscard]] Status get_status() const { return sync_status_.value_or(records_.get_file().get_status()); }

 private:
  void prepare_entry(const Buffer& entry) override;
  void handle_applied_entry(const Buffer& entry) override;
  void handle_log_end() override { log_ = nullptr; }
  void detach_log();
  void append_entry(Buffer entry);
  /// Appends about `byte_count` of the fragments and the entries behind them.
  void append_backlog(size_t byte_count);

  ChainMessageBuilder messages_;
  RangeLog* log_;
  RecordWriter records_;
  FragmentBacklog fragments_;
  std::deque<Buffer> waiting_entries_;  // They follow `fragments_`, and precede all rows.
  RowScan scan_;
  std::unique_ptr<ChangeScan> changes_;  // Replaces `scan_`, unless it is null.
  Cut& cut_;
  RangeSnapshot final_snapshot_;
  bool is_scanned_ = false;
  bool is_stopped_ = false;
  bool is_closed_ = false;
  std::optional<Status> sync_status_;
};

}  // namespace chainps
