#pragma once

#include <map>
#include <memory>

#include "checkpoint/messages.h"
#include "checkpoint/store.h"
#include "wire/transport.h"

namespace chainps {

/// Answers KeepFileRequest for one server thread. All managers make the same requests, so those for one file share a
/// job, which also outlives their connections.
class FileKeeper {
 public:
  /// A copy pauses while `window_bytes` wait for the disk.
  FileKeeper(Transport& transport, CheckpointStore& store, size_t window_bytes);
  ~FileKeeper();

  void handle_request(ConnectionId connection, const KeepFileRequest& request);
  [[nodiscard]] bool is_downloading(const StoredFile& file) const;

 private:
  class Job;

  void handle_tick();

  Transport& transport_;
  CheckpointStore& store_;
  size_t window_bytes_;
  std::map<std::string, std::unique_ptr<Job>> jobs_;  // By path.
  std::vector<ConnectionId> blocked_callers_;
  Timer tick_timer_;
};

}  // namespace chainps
