#include "checkpoint/service.h"

#include "base/containers.h"
#include "base/error.h"

namespace chainps {
namespace {

bool is_checkpoint_file_name(const std::string& name) {
  return name == kManifestName || parse_range_file_name(name) || parse_pin_file_name(name);
}

}  // namespace

CheckpointService::CheckpointService(CheckpointContext context)
    : context_(std::move(context)), silence_timer_(context_.transport, [this] { release_task(); }) {
  context_.node.set_service(*this);
}

bool CheckpointService::try_handle_frame(ConnectionId connection, const Buffer& frame) {
  const auto handler = [&]<class Request>(Request& request) {
    // Invariant: a request reaches only files with the names of a checkpoint's. A null character would end the path
    // before that name.
    if (request.directory.find('\0') == std::string::npos) return this->handle_message(connection, request);
    using Response = std::conditional_t<std::is_same_v<Request, CheckpointRequest>, CheckpointResponse, FileResponse>;
    const Status status =
        make_status(StatusCode::kInvalidArgument, "the directory {:?} has a null character", request.directory);
    context_.transport.send_frame(connection, encode_message(Response{status}));
  };
  return dispatch_message<CheckpointRequest, ReadFileRequest, RemoveCheckpointRequest, PinFileRequest, ListFilesRequest,
                          KeepFileRequest>(frame, handler);
}

void CheckpointService::handle_close(ConnectionId connection) {
  if (connection == coordinator_) release_task();
  past_coordinators_.erase(connection);
  open_files_.erase(connection);
}

void CheckpointService::release_task() {
  const std::shared_ptr<CheckpointTask> task = std::exchange(task_, nullptr);
  if (task && !task->may_be_published()) task->remove_files();
}

void CheckpointService::handle_message(ConnectionId connection, CheckpointRequest& request) {
  context_.transport.send_frame(connection, encode_message(answer_request(connection, std::move(request))));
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
    task_ = std::make_shared<CheckpointTask>(context_, *store_, request);
    task_->start();
    record_manual_directory(request.directory);
  }
  silence_timer_.set_deadline(context_.transport.get_time() + kCheckpointSilenceTimeout);
  return task_->answer_request(std::move(request));
}

void CheckpointService::record_manual_directory(const std::string& directory) {
  constexpr size_t kMaxDirectoryCount = 2000;  // More than the catalog lists.
  std::vector<std::string>& directories = context_.manual_directories;
  if (is_periodic_directory(directory) || is_temporary_directory(directory) || contains_value(directories, directory))
    return;
  if (directories.size() >= kMaxDirectoryCount) directories.erase(directories.begin());
  directories.push_back(directory);
  if (context_.store_manual_directories) context_.store_manual_directories(directories);
}

bool CheckpointService::check_file_name(ConnectionId connection, const StoredFile& file) {
  if (is_checkpoint_file_name(file.name)) return true;
  const Status status = make_status(StatusCode::kInvalidArgument, "{:?} is not a checkpoint's file", file.name);
  context_.transport.send_frame(connection, encode_message(FileResponse{status}));
  return false;
}

void CheckpointService::handle_message(ConnectionId connection, const KeepFileRequest& request) {
  if (request.name == kManifestName) record_manual_directory(request.directory);
  if (check_file_name(connection, {request.directory, request.name})) keeper_.handle_request(connection, request);
}

// Invariant: the response names only checkpoints. An unreadable directory has none that could be handed over.
void CheckpointService::list_checkpoints(ConnectionId connection, const std::string& directory) {
  store_->list_files(directory, [this, connection, directory](const Status&, const std::vector<std::string>& names) {
    std::set<std::string> paths(context_.manual_directories.begin(), context_.manual_directories.end());
    for (const std::string& name : names) paths.insert(StoredFile{directory, name}.get_path());
    select_checkpoints(connection, std::move(paths), {});
  });
}

void CheckpointService::select_checkpoints(ConnectionId connection, std::set<std::string> candidates,
                                           std::vector<std::string> paths) {
  if (candidates.empty())
    return context_.transport.send_frame(connection,
                                         encode_message(FileResponse{.is_done = true, .names = std::move(paths)}));
  const std::string path = candidates.extract(candidates.begin()).value();
  store_->list_files(path, [this, connection, path, candidates = std::move(candidates), paths = std::move(paths)](
                               const Status&, const std::vector<std::string>& names) mutable {
    if (std::ranges::binary_search(names, kManifestName)) paths.push_back(path);
    select_checkpoints(connection, std::move(candidates), std::move(paths));
  });
}

void CheckpointService::handle_message(ConnectionId connection, const ListFilesRequest& request) {
  if (request.lists_checkpoints) return list_checkpoints(connection, request.directory);
  store_->list_files(request.directory,
                     [this, connection, request](const Status& status, std::vector<std::string> names) {
                       std::erase_if(names, [&](const std::string& name) {
                         return !is_checkpoint_file_name(name) || keeper_.is_downloading({request.directory, name});
                       });
                       const FileResponse response{.status = status, .is_done = true, .names = std::move(names)};
                       context_.transport.send_frame(connection, encode_message(response));
                     });
}

void CheckpointService::handle_message(ConnectionId connection, const ReadFileRequest& request) {
  const auto send_response = [this, connection, omits_bytes = request.omits_bytes](const Status& status,
                                                                                   const Buffer& bytes) {
    const FileResponse response{status, bytes.empty(), {bytes.data(), bytes.data() + (omits_bytes ? 0 : bytes.size())}};
    context_.transport.send_frame(connection, encode_message(response));
  };
  const StoredFile file{request.directory, request.name};
  if (!check_file_name(connection, file)) return;
  OpenFile& open_file = open_files_[connection];
  if (open_file.file != file) open_file = {file, store_->read_file(file)};
  open_file.input->read_bytes(send_response);
}

void CheckpointService::handle_message(ConnectionId connection, const PinFileRequest& request) {
  const StoredFile file{request.directory, get_pin_file_name(request.pinned, request.expiry_unix_time_s)};
  if (request.is_pinned) {
    const auto send_response = [this, connection](const Status& status) {
      context_.transport.send_frame(connection, encode_message(FileResponse{status, /*is_done=*/true}));
    };
    return store_->publish_file(file, Buffer::copy_from(std::as_bytes(std::span(kPinFileContent))), send_response);
  }
  store_->list_files(file.location, [this, connection, file](const Status& status, const auto& names) {
    const bool is_present = contains_value(names, file.name);
    if (is_present) store_->remove_file(file);
    context_.transport.send_frame(connection, encode_message(FileResponse{status, !is_present}));
  });
}

// The manifest goes first, so that an interrupted removal leaves nothing that looks like a checkpoint.
void CheckpointService::handle_message(ConnectionId connection, const RemoveCheckpointRequest& request) {
  const auto remove_files = [this, connection, request](const Status& status, std::vector<std::string> names) {
    if (std::ranges::any_of(names, [](const auto& name) { return parse_pin_file_name(name).has_value(); })) {
      const Status refusal = make_status(StatusCode::kConflict, "{:?} has a pin file", request.directory);
      return context_.transport.send_frame(connection, encode_message(FileResponse{refusal}));
    }
    const bool has_manifest = std::ranges::binary_search(names, kManifestName);
    std::erase_if(names, [&](const auto& name) {
      return has_manifest ? name != kManifestName : !parse_range_file_name(name) && !is_temporary_manifest_name(name);
    });
    for (const std::string& name : names) store_->remove_file({request.directory, name});
    if (names.empty() && (is_periodic_directory(request.directory) || is_temporary_directory(request.directory)))
      store_->remove_file({request.directory, ""});
    context_.transport.send_frame(connection, encode_message(FileResponse{status, names.empty()}));
  };
  store_->list_files(request.directory, remove_files);
}

}  // namespace chainps
