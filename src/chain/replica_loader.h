#pragma once

#include <optional>
#include <vector>

#include "chain/log_reader.h"
#include "chain/server_context.h"

namespace chainps {

/// Reads the replica that the ReplicaStore of an earlier process left in the data directory: the newest complete
/// snapshot, then its continuations.
class ReplicaLoader {
 public:
  /// The log is null after an error.
  using Callback = std::function<void(const Status&, std::unique_ptr<RangeLog>)>;

  /// `callback` is called once, perhaps from this constructor.
  ReplicaLoader(const ServerContext& server, const RangeConfig& config, ServerId writer, Callback callback);

 private:
  void open_previous_snapshot();
  void open_next_continuation();
  void open_file();
  void read_frames();
  void handle_frames(const Status& status, const std::vector<Buffer>& frames);
  void restrict_log(const Arc& arc);

  const ServerContext& server_;
  RangeId range_;
  Arc arc_;
  Callback callback_;
  std::vector<DataFileName> files_;
  size_t file_index_ = 0;
  std::optional<LogReader> reader_;
  std::unique_ptr<RangeLog> log_;
  Arc log_arc_;
  bool is_snapshot_complete_ = false;
};

}  // namespace chainps
