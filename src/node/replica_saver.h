#pragma once

#include <functional>
#include <optional>

#include "chain/replica.h"

namespace chainps {

/// Writes one part of what a stopped replica has only in memory: its complete copy of the range, or the first part of
/// its joiner log. A file whose write fails is written again from its start.
class ReplicaSaver {
 public:
  enum class Part : uint8_t { kJoinerLog, kSnapshot };

  /// `replica` has stopped serving, and outlives this object. `on_progress` is called when it may have finished.
  ReplicaSaver(const ServerContext& server, Replica& replica, Part part, std::function<void()> on_progress);
  ReplicaSaver(const ReplicaSaver&) = delete;
  ReplicaSaver& operator=(const ReplicaSaver&) = delete;

  /// Writes its part again, from memory. The earlier snapshot stays until the new one is durable.
  void restart_writes();

  [[nodiscard]] bool is_finished() const { return (replica_writer_ == nullptr || is_snapshot_saved_) && !log_file_; }
  /// Once it has finished: all files that hold its part.
  [[nodiscard]] const std::vector<SavedFile>& get_files() const { return files_; }
  /// Returns the snapshot to the first call after it has become durable, and null to all others.
  DataFile take_saved_snapshot() { return std::move(saved_snapshot_); }

 private:
  void add_file(const DataFile& file, uint64_t byte_count);
  void save_joiner_log();
  void handle_snapshot_sync();
  void start_log_file();
  void append_log_segments();
  void handle_log_sync();

  const ServerContext& server_;
  const Replica& replica_;
  Part part_;
  std::function<void()> on_progress_;
  std::vector<SavedFile> files_;
  std::unique_ptr<ReplicaWriter> own_writer_;
  ReplicaWriter* replica_writer_ = nullptr;  // `own_writer_` or, with durability = "disk", that of the replica.
  bool is_snapshot_saved_ = false;
  DataFile saved_snapshot_;
  std::optional<LogWriter> log_file_;  // Until the joiner log is durable.
  size_t appended_segment_count_ = 0;
};

}  // namespace chainps
