#pragma once

#include <map>
#include <memory>

#include "checkpoint/participant.h"

namespace chainps {

/// Handles the connections that a server thread accepts: it answers the calls of checkpoint/messages.h, and passes
/// everything else to the ServerNode. During and after a final checkpoint it disconnects workers instead.
class CheckpointService final : public ConnectionHandler {
 public:
  explicit CheckpointService(CheckpointContext context);

  void handle_open(ConnectionId connection) override { context_.node.handle_open(connection); }
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;
  [[nodiscard]] size_t get_max_frame_bytes() const override { return context_.node.get_max_frame_bytes(); }

 private:
  struct OpenFile {
    std::string path;
    std::unique_ptr<InputFile> file;
  };

  void handle_message(ConnectionId connection, CheckpointRequest& request);
  void handle_message(ConnectionId connection, const ReadFileRequest& request);
  void handle_message(ConnectionId connection, const RemoveCheckpointRequest& request);
  CheckpointResponse answer_request(ConnectionId connection, CheckpointRequest request);
  void release_participant();
  [[nodiscard]] bool is_from_worker(ConnectionId connection, const Buffer& frame) const;

  CheckpointContext context_;
  std::shared_ptr<Participant> participant_;
  ConnectionId coordinator_{};
  Timer silence_timer_;
  bool has_published_final_ = false;
  std::map<ConnectionId, OpenFile> open_files_;
};

}  // namespace chainps
