#pragma once

#include <optional>
#include <vector>

#include "disk/disk_context.h"
#include "disk/log_reader.h"
#include "range/range_log.h"
#include "wire/control_messages.h"

namespace chainps {

/// Reads the replica that a ReplicaWriter left in the data directory: the newest complete snapshot, then its
/// continuations. For a merged range without a snapshot, it reads the parts in that way, and merges them.
class ReplicaLoader {
 public:
  enum class Mode : uint8_t {
    kLoad,
    kFindPosition,  // Verifies the checksums, but allocates no rows.
  };

  struct Result {
    Status status;
    LogPosition position;           // Its epoch is 0 if the files name none, like those of format version 1.
    std::unique_ptr<RangeLog> log;  // Null after an error, and with kFindPosition.
    bool lacks_snapshot = false;    // The error is that no snapshot is complete. No file is known to be corrupt.
  };

  using Callback = std::function<void(Result)>;

  /// `callback` is called once, perhaps from this constructor. `writer` is an earlier process, or else this one, whose
  /// replica is in `own_files`.
  ReplicaLoader(const DiskContext& disk, const RangeConfig& config, ServerId writer, Mode mode, Callback callback,
                std::vector<DataFile> own_files = {});

 private:
  /// Lists the files of the range, or of one of its merged parts.
  void select_files(std::optional<size_t> part_index);
  void open_previous_snapshot();
  void finish_part();
  void open_continuation(size_t first_file_index);
  void open_file();
  void read_frames();
  void handle_frames(const Status& status, const std::vector<Buffer>& frames);
  /// Returns false if entries before `frame` are missing.
  bool handle_frame(const Buffer& frame);
  void restrict_log(const Arc& arc);

  const DiskContext& disk_;
  RangeConfig config_;
  std::optional<size_t> part_index_;  // In config_.merged_parts.
  Arc arc_;                           // Of the range, or of that part.
  ServerId writer_;
  Mode mode_;
  Callback callback_;
  std::vector<DataFile> own_files_;
  std::vector<InheritedFile> files_;
  size_t file_index_ = 0;
  std::optional<LogReader> reader_;
  std::unique_ptr<RangeLog> log_;
  Arc log_arc_;
  LogPosition position_;
  std::vector<std::unique_ptr<RangeLog>> part_logs_;
  LogPosition parts_position_{kMaxEpoch};
  bool is_snapshot_complete_ = false;
};

}  // namespace chainps
