#pragma once

#include <functional>
#include <optional>

#include "chain/replica.h"

namespace chainps {

/// Writes what a stopped replica has only in memory: its complete copy of the range, and the first part of its joiner
/// log. A file whose write fails is written again from its start.
class ReplicaSaver {
 public:
  /// `replica` has stopped serving, and outlives this object. `on_progress` is called when it may have finished.
  ReplicaSaver(const ServerContext& server, const Replica& replica, std::function<void()> on_progress);
  ReplicaSaver(const ReplicaSaver&) = delete;
  ReplicaSaver& operator=(const ReplicaSaver&) = delete;

  [[nodiscard]] bool is_finished() const {
    return (!replica_writer_ || replica_writer_->get_durable_index()) && !log_file_;
  }

 private:
  void start_log_file();
  void append_log_segments();
  void handle_log_sync();

  const ServerContext& server_;
  const Replica& replica_;
  std::function<void()> on_progress_;
  std::optional<ReplicaWriter> replica_writer_;
  std::optional<LogWriter> log_file_;  // Until the joiner log is durable.
  size_t appended_segment_count_ = 0;
};

}  // namespace chainps
