#pragma once

#include <map>
#include <memory>
#include <set>

#include "checkpoint/file_keeper.h"
#include "checkpoint/task.h"

namespace chainps {

/// Answers the calls of checkpoint/messages.h for one server thread.
class CheckpointService final : public NodeService {
 public:
  /// Registers itself with `context.node`.
  explicit CheckpointService(CheckpointContext context);

  bool try_handle_frame(ConnectionId connection, const Buffer& frame) override;
  void handle_close(ConnectionId connection) override;

 private:
  struct OpenFile {
    StoredFile file;
    std::unique_ptr<InputFile> input;
  };

  void handle_message(ConnectionId connection, CheckpointRequest& request);
  void handle_message(ConnectionId connection, const ReadFileRequest& request);
  void handle_message(ConnectionId connection, const RemoveCheckpointRequest& request);
  void handle_message(ConnectionId connection, const PinFileRequest& request);
  void handle_message(ConnectionId connection, const ListFilesRequest& request);
  void handle_message(ConnectionId connection, const KeepFileRequest& request);
  /// Answers with an error, and returns false, unless `file` can be part of a checkpoint.
  bool check_file_name(ConnectionId connection, const StoredFile& file);
  CheckpointResponse answer_request(ConnectionId connection, CheckpointRequest request);
  void release_task();
  void record_manual_directory(const std::string& directory);
  void list_checkpoints(ConnectionId connection, const std::string& directory);
  /// Adds those of `candidates` that have a manifest to `paths`, and answers with them.
  void select_checkpoints(ConnectionId connection, std::set<std::string> candidates, std::vector<std::string> paths);

  CheckpointContext context_;
  std::unique_ptr<CheckpointStore> store_ = make_checkpoint_store(context_.files);
  FileKeeper keeper_{context_.transport, *store_, context_.limits.window_bytes};
  std::shared_ptr<CheckpointTask> task_;
  ConnectionId coordinator_{};
  /// The open connections that have had a task. A second one would be cut at the barrier of the first.
  std::set<ConnectionId> past_coordinators_;
  Timer silence_timer_;
  std::map<ConnectionId, OpenFile> open_files_;
};

}  // namespace chainps
