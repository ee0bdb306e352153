#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "checkpoint/messages.h"
#include "checkpoint/range_writer.h"
#include "checkpoint/store.h"
#include "node/server_node.h"

namespace chainps {

/// Per server thread. Tests shrink them.
struct CheckpointLimits {
  /// The rows that one loop iteration copies. With its header, a chunk fits a pooled block.
  size_t chunk_bytes = 511 * kKiB;
  /// The scan pauses while this much waits for the disk.
  size_t window_bytes = 8 * kMiB;
  /// Log entries cannot pause, so the checkpoint fails once this much waits.
  size_t max_queued_bytes = 512 * kMiB;
};

struct CheckpointContext {
  ServerInfo server;
  Transport& transport;
  FileSystem& files;
  ServerNode& node;
  CheckpointLimits limits;
  /// Where the server has written manual checkpoints, oldest first, so that they are found after a loss of etcd.
  std::vector<std::string> manual_directories;
  std::function<void(const std::vector<std::string>&)> store_manual_directories;  // Optional. For the next process.
};

/// One server thread's part in one checkpoint. Each loop iteration takes at most one step for one range.
class CheckpointTask : public std::enable_shared_from_this<CheckpointTask> {
 public:
  CheckpointTask(const CheckpointContext& context, CheckpointStore& store, CheckpointRequest request);

  /// Starts to write, unless the directory holds anything but the remains of failed checkpoints.
  void start();
  CheckpointResponse answer_request(CheckpointRequest request);
  /// Ends the task. Call no other method afterwards.
  void remove_files();

  [[nodiscard]] const CheckpointRequest& get_request() const { return request_; }
  /// Whether a manifest on any server may refer to the files.
  [[nodiscard]] bool may_be_published() const;

 private:
  void check_directory(const Status& status, const std::vector<std::string>& names);
  void confirm_marks();
  void take_step();
  /// Returns whether the range has finished the current phase.
  bool advance_range(size_t index);
  void start_phase();
  /// During the scan: keeps the files of `ranges` that can continue, removes the others, and scans what is missing.
  void assign_ranges(std::vector<RangeAssignment> ranges);
  void remove_file(size_t index);
  void add_manifest_part(const std::vector<std::byte>& part);
  [[nodiscard]] Status check_objects(const std::vector<std::string>& names) const;
  void publish_manifest();
  void add_results(CheckpointResponse& response) const;

  /// Returns null unless this thread is a member of the range, which has not been split.
  [[nodiscard]] RangeLog* find_log(const RangeAssignment& assignment) const;
  /// Returns the logs of all ranges of which this thread is a member.
  [[nodiscard]] std::vector<RangeLog*> list_logs() const;
  [[nodiscard]] RangeFile describe_file(size_t index) const;
  [[nodiscard]] StoredFile locate_file(std::string_view name) const;
  [[nodiscard]] bool is_paced() const { return request_.is_volatile && request_.parent; }
  [[nodiscard]] size_t count_queued_bytes() const;

  const CheckpointContext& context_;
  CheckpointStore& store_;
  CheckpointRequest request_;  // The first of the current phase.
  Status status_;
  Cut cut_;
  std::vector<std::unique_ptr<RangeWriter>> writers_;  // For each of `request_.ranges`, once its scan has begun.
  std::deque<size_t> unfinished_indexes_;
  std::vector<std::string> stale_names_;
  std::vector<std::byte> manifest_file_;  // The parts that have arrived.
  bool is_waiting_for_disk_ = true;       // For the directory's listing or the manifest.
  Timer step_timer_;
};

}  // namespace chainps
