#include "checkpoint/service.h"

#include "base/error.h"

namespace chainps {

CheckpointService::CheckpointService(CheckpointContext context)
    : context_(std::move(context)), silence_timer_(context_.transport, [this] { release_participant(); }) {}

void CheckpointService::handle_frame(ConnectionId connection, Buffer frame) {
  const bool excludes_workers = has_published_final_ || (participant_ && participant_->get_request().is_final);
  if (excludes_workers && is_from_worker(connection, frame)) {
    // The managers then recover the worker's staged pushes, as if it had died.
    context_.transport.close_connection(connection);
    return handle_close(connection, CloseReason::kOrderly);
  }
  const auto handler = [&](auto& message) { this->handle_message(connection, message); };
  if (get_frame_type(frame) < FrameType::kCheckpointRequest ||
      !dispatch_message<CheckpointRequest, ReadFileRequest, RemoveCheckpointRequest>(frame, handler)) {
    context_.node.handle_frame(connection, std::move(frame));
  }
}

bool CheckpointService::is_from_worker(ConnectionId connection, const Buffer& frame) const {
  const auto hello = decode_message<ClientHello>(frame);
  const std::optional<ClientId> client = hello ? hello->client : context_.node.get_clients().find_client(connection);
  return client && (to_underlying(*client) & kToolClientBit) == 0;
}

void CheckpointService::handle_close(ConnectionId connection, CloseReason reason) {
  if (connection == coordinator_) release_participant();
  open_files_.erase(connection);
  context_.node.handle_close(connection, reason);
}

void CheckpointService::release_participant() {
  const std::shared_ptr<Participant> participant = std::exchange(participant_, nullptr);
  if (!participant) return;
  const CheckpointRequest& request = participant->get_request();
  has_published_final_ = has_published_final_ || (request.is_final && request.phase == CheckpointPhase::kPublish);
  if (!participant->may_be_published()) participant->remove_files();
}

void CheckpointService::handle_message(ConnectionId connection, CheckpointRequest& request) {
  context_.transport.send_frame(connection, encode_message(answer_request(connection, std::move(request))));
}

CheckpointResponse CheckpointService::answer_request(ConnectionId connection, CheckpointRequest request) {
  if (request.server != context_.server.id) return {{StatusCode::kUnavailable, "the server has restarted"}};
  if (participant_ && connection != coordinator_) {
    return {make_status(StatusCode::kResourceExhausted, "another checkpoint is being written to {:?}",
                        participant_->get_request().directory)};
  }
  if (participant_ && request.phase == CheckpointPhase::kAbort) std::exchange(participant_, nullptr)->remove_files();
  if (!participant_) {
    if (connection == coordinator_ || request.phase != CheckpointPhase::kScan) {
      return {{StatusCode::kUnavailable, "the server has abandoned the checkpoint"}};
    }
    coordinator_ = connection;
    participant_ = std::make_shared<Participant>(context_, request);
    participant_->start();
  }
  silence_timer_.set_deadline(context_.transport.get_time() + kCheckpointSilenceTimeout);
  return participant_->answer_request(std::move(request));
}

void CheckpointService::handle_message(ConnectionId connection, const ReadFileRequest& request) {
  const auto send_response = [this, connection](const Status& status, const Buffer& bytes) {
    const FileResponse response{status, bytes.empty(), {bytes.data(), bytes.data() + bytes.size()}};
    context_.transport.send_frame(connection, encode_message(response));
  };
  if ((request.name != kManifestName && !parse_range_file_name(request.name)) ||
      request.directory.find('\0') != std::string::npos) {
    return send_response(make_status(StatusCode::kInvalidArgument, "{:?} is not a checkpoint's file", request.name),
                         {});
  }
  const std::string path = request.directory + "/" + request.name;
  OpenFile& open_file = open_files_[connection];
  if (open_file.path != path) open_file = {path, context_.files.open_file(path)};
  open_file.file->read_bytes(send_response);
}

// The manifest goes first, so that an interrupted removal leaves nothing that looks like a checkpoint.
void CheckpointService::handle_message(ConnectionId connection, const RemoveCheckpointRequest& request) {
  const auto remove_files = [this, connection, request](const Status& status, std::vector<std::string> names) {
    const bool has_manifest = std::ranges::binary_search(names, kManifestName);
    std::erase_if(
        names, [&](const auto& name) { return has_manifest ? name != kManifestName : !parse_range_file_name(name); });
    for (const std::string& name : names) context_.files.remove_file(request.directory + "/" + name);
    if (names.empty()) context_.files.remove_file(request.directory + "/");
    context_.transport.send_frame(connection, encode_message(FileResponse{status, names.empty()}));
  };
  context_.files.list_directory(request.directory, remove_files);
}

}  // namespace chainps
