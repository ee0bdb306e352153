#include "checkpoint/service.h"

#include "base/error.h"

namespace chainps {

CheckpointService::CheckpointService(CheckpointContext context)
    : context_(std::move(context)), silence_timer_(context_.transport, [this] { release_task(); }) {
  context_.node.set_service(*this);
}

bool CheckpointService::try_handle_frame(ConnectionId connection, const Buffer& frame) {
  const auto handler = [&](auto& message) { this->handle_message(connection, message); };
  return dispatch_message<CheckpointRequest, ReadFileRequest, RemoveCheckpointRequest>(frame, handler);
}

void CheckpointService::handle_close(ConnectionId connection) {
  if (connection == coordinator_) release_task();
  past_coordinators_.erase(connection);
  open_files_.erase(connection);
}

void CheckpointService::release_task() {
  const std::shared_ptr<CheckpointTask> task = std::exchange(task_, nullptr);
  if (!task) return;
  const CheckpointRequest& request = task->get_request();
  has_published_final_ = has_published_final_ || (request.is_final && request.phase >= CheckpointPhase::kSeal);
  if (!task->may_be_published()) task->remove_files();
  update_worker_exclusion();
}

void CheckpointService::update_worker_exclusion() {
  context_.node.set_excludes_workers(has_published_final_ || (task_ && task_->get_request().is_final));
}

void CheckpointService::handle_message(ConnectionId connection, CheckpointRequest& request) {
  context_.transport.send_frame(connection, encode_message(answer_request(connection, std::move(request))));
  update_worker_exclusion();
}

CheckpointResponse CheckpointService::answer_request(ConnectionId connection, CheckpointRequest request) {
  if (request.server != context_.server.id) return {{StatusCode::kUnavailable, "the server has restarted"}};
  if (task_ && connection != coordinator_) {
    return {make_status(StatusCode::kResourceExhausted, "another checkpoint is being written to {:?}",
                        task_->get_request().directory)};
  }
  if (task_ && request.phase == CheckpointPhase::kAbort) std::exchange(task_, nullptr)->remove_files();
  if (request.phase == CheckpointPhase::kRelease) task_ = nullptr;
  if (!task_) {
    if (request.phase != CheckpointPhase::kScan || !past_coordinators_.insert(connection).second) {
      return {{StatusCode::kUnavailable, "the server has abandoned the checkpoint"}};
    }
    coordinator_ = connection;
    task_ = std::make_shared<CheckpointTask>(context_, request);
    task_->start();
  }
  silence_timer_.set_deadline(context_.transport.get_time() + kCheckpointSilenceTimeout);
  return task_->answer_request(std::move(request));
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
    std::erase_if(names, [&](const auto& name) {
      return has_manifest ? name != kManifestName : !parse_range_file_name(name) && !is_temporary_manifest_name(name);
    });
    for (const std::string& name : names) context_.files.remove_file(request.directory + "/" + name);
    if (names.empty()) context_.files.remove_file(request.directory + "/");
    context_.transport.send_frame(connection, encode_message(FileResponse{status, names.empty()}));
  };
  context_.files.list_directory(request.directory, remove_files);
}

}  // namespace chainps
