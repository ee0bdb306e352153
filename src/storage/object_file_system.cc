#include "storage/object_file_system.h"

#include <atomic>

#include "base/check.h"
#include "base/error.h"
#include "os/location.h"
#include "storage/s3_client.h"

namespace chainps {

/// One object that is being written. Its parts are uploaded in parallel. A file that ends within its first part takes a
/// single request. Only the loop calls its methods; jobs keep it alive.
class ObjectFileSystem::Upload : public std::enable_shared_from_this<Upload> {
 public:
  Upload(ObjectFileSystem& parent, std::string url)
      : parent_(parent),
        url_(std::move(url)),
        stop_with_parent_(parent.stop_source_.get_token(), [this] { stop_source_.request_stop(); }) {}

  void append_bytes(Buffer bytes) {
    CHAINPS_CHECK(!sync_callback_);
    if (!status_.is_ok()) return;
    byte_count_ += bytes.size();
    // A small slice would pin its whole receive block until the part is full.
    if (bytes.size() <= Buffer::kBlockBytes / 2) {
      if (free_space_.size() < bytes.size()) free_space_ = Buffer::allocate(Buffer::kBlockBytes);
      std::ranges::copy(bytes.get_bytes(), free_space_.data());
      bytes = free_space_.slice(0, bytes.size());
      free_space_.remove_prefix(bytes.size());
    }
    while (!bytes.empty()) {
      const size_t part_bytes = get_part_bytes(etags_.size());
      Buffer slice = bytes.slice(0, std::min(bytes.size(), part_bytes - open_part_.byte_count));
      bytes.remove_prefix(slice.size());
      open_part_.byte_count += slice.size();
      if (open_part_.content.empty() || !open_part_.content.back().try_append(slice))
        open_part_.content.push_back(std::move(slice));
      if (open_part_.byte_count == part_bytes) close_part();
    }
  }

  void sync_bytes(std::function<void(const Status&)> callback) {
    CHAINPS_CHECK(!sync_callback_);
    sync_callback_ = std::move(callback);
    if (!etags_.empty() && open_part_.byte_count > 0) close_part();
    complete_if_uploaded();
  }

  void close() {
    is_closed_ = true;
    stop_source_.request_stop();
    abort_upload();
  }

  /// The open part does not count, or a scan that pauses for the queue would never fill it.
  [[nodiscard]] size_t get_queued_bytes() const { return status_.is_ok() ? queued_bytes_.load() : 0; }
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  struct Part {
    size_t index = 0;
    size_t byte_count = 0;
    std::vector<Buffer> content;
  };

  /// Neither `operation` nor `on_success` runs after a failure.
  void submit_job(const std::string& queue, std::function<void(const S3Client&)> operation,
                  std::function<void()> on_success) {
    ++pending_job_count_;
    parent_.submit_job(
        queue,
        [this, operation = std::move(operation), self = shared_from_this()] {
          operation(S3Client(stop_source_.get_token()));
        },
        [this, on_success = std::move(on_success), self = shared_from_this()](const Status& status) {
          --pending_job_count_;
          if (is_closed_) return;
          if (status_.is_ok() && !status.is_ok()) {
            status_ = status;
            stop_source_.request_stop();
            waiting_parts_.clear();
          }
          if (status_.is_ok()) on_success();
          complete_if_uploaded();
        });
  }

  void close_part() {
    open_part_.index = etags_.size();
    etags_.emplace_back();
    queued_bytes_ += open_part_.byte_count;
    waiting_parts_.push_back(std::exchange(open_part_, {}));
    if (is_started_) return submit_parts();
    if (etags_.size() > 1) return;
    // The start is not cancelled with the file, because an abort needs its id.
    submit_job(
        url_, [this](const S3Client&) { upload_id_ = S3Client(parent_.stop_source_.get_token()).start_upload(url_); },
        [this] {
          is_started_ = true;
          submit_parts();
        });
  }

  void submit_parts() {
    for (Part& part : std::exchange(waiting_parts_, {})) {
      const size_t index = part.index;
      const auto etag = std::make_shared<std::string>();
      submit_job(
          fmt::format("{}\n{}", url_, index),
          [this, etag, part = std::move(part)](const S3Client& client) {
            queued_bytes_ -= part.byte_count;
            *etag = client.upload_part(url_, upload_id_, part.index, part.content);
          },
          [this, etag, index] { etags_[index] = *etag; });
    }
  }

  // Invariant: a sync succeeds only after the store has confirmed the whole object.
  void complete_if_uploaded() {
    if (!sync_callback_ || pending_job_count_ > 0) return;
    if (std::exchange(is_completing_, true)) return std::function(sync_callback_)(status_);
    // After a failure the request is cancelled, and only defers the callback.
    submit_job(
        url_,
        [this, etags = etags_, part = std::exchange(open_part_, {}), byte_count = byte_count_](const S3Client& client) {
          const bool is_created = etags.empty() ? client.try_create_object(url_, part.content)
                                                : client.try_complete_upload(url_, upload_id_, etags);
          if (is_created && etags.empty()) return;
          // The name of a range file is unique to its writer, so an existing object is from a repeated request.
          if (const uint64_t stored_bytes = client.get_version(url_).byte_count; stored_bytes != byte_count)
            throw_error(StatusCode::kIoError, "cannot write {}: it has {} bytes after an upload of {}", url_,
                        stored_bytes, byte_count);
        },
        [this] { is_complete_ = true; });
  }

  void abort_upload() {
    if (etags_.empty() || is_complete_) return;
    parent_.submit_job(url_,
                       [this, self = shared_from_this()] {
                         if (!upload_id_.empty())
                           S3Client(parent_.stop_source_.get_token()).abort_upload(url_, upload_id_);
                       },
                       {});
  }

  ObjectFileSystem& parent_;
  const std::string url_;
  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> stop_with_parent_;
  std::string upload_id_;                 // The first job of the URL sets it, before any other reads it.
  std::atomic<size_t> queued_bytes_ = 0;  // Of the full parts that wait for a thread.
  uint64_t byte_count_ = 0;
  Part open_part_;
  Buffer free_space_;
  std::vector<Part> waiting_parts_;  // For the upload's id.
  std::vector<std::string> etags_;   // One for each closed part.
  size_t pending_job_count_ = 0;
  std::function<void(const Status&)> sync_callback_;
  Status status_;
  bool is_started_ = false;
  bool is_completing_ = false;
  bool is_complete_ = false;
  bool is_closed_ = false;
};

class ObjectFileSystem::Output final : public OutputFile {
 public:
  Output(ObjectFileSystem& parent, const std::string& url) : upload_(std::make_shared<Upload>(parent, url)) {}
  ~Output() override { upload_->close(); }

  void append_bytes(Buffer bytes) override { upload_->append_bytes(std::move(bytes)); }
  void sync_bytes(std::function<void(const Status&)> callback) override { upload_->sync_bytes(std::move(callback)); }
  [[nodiscard]] size_t get_queued_bytes() const override { return upload_->get_queued_bytes(); }
  [[nodiscard]] Status get_status() const override { return upload_->get_status(); }

 private:
  std::shared_ptr<Upload> upload_;
};

class ObjectFileSystem::Input final : public InputFile {
 public:
  Input(ObjectFileSystem& parent, std::string url) : parent_(parent), url_(std::move(url)) {}
  ~Input() override { state_->is_closed = true; }

  void read_bytes(std::function<void(const Status&, Buffer)> callback) override {
    const auto bytes = std::make_shared<Buffer>();
    parent_.submit_job(
        url_,
        [state = state_, url = url_, bytes, client = S3Client(parent_.stop_source_.get_token())] {
          if (!state->version) state->version = client.get_version(url);
          const size_t byte_count = std::min<uint64_t>(kMiB, state->version->byte_count - state->offset);
          if (byte_count > 0) *bytes = client.read_range(url, *state->version, state->offset, byte_count);
          state->offset += byte_count;
        },
        [state = state_, bytes, callback = std::move(callback)](const Status& status) {
          if (!state->is_closed) callback(status, std::move(*bytes));
        });
  }

 private:
  struct State {
    bool is_closed = false;
    // Only jobs use these.
    std::optional<ObjectVersion> version;
    uint64_t offset = 0;
  };

  ObjectFileSystem& parent_;
  std::string url_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

void ObjectFileSystem::submit_job(const std::string& queue, std::function<void()> operation,
                                  std::function<void(const Status&)> callback) {
  removed_paths_.erase(queue);
  pool_.submit_job(queue, [this, operation = std::move(operation), callback = std::move(callback)]() mutable {
    Status status;
    try {
      operation();
    } catch (const Error& error) {
      // The client has retried, and a coordinator would take kUnavailable for a failed server.
      status = {error.get_code() == StatusCode::kUnavailable ? StatusCode::kIoError : error.get_code(), error.what()};
    } catch (const std::exception& error) {
      status = {StatusCode::kIoError, error.what()};
    }
    if (callback) loop_.post(std::bind_front(std::move(callback), std::move(status)));
  });
}

std::unique_ptr<OutputFile> ObjectFileSystem::create_file(const std::string& path) {
  return is_object_location(path) ? std::make_unique<Output>(*this, path) : local_files_.create_file(path);
}

std::unique_ptr<InputFile> ObjectFileSystem::open_file(const std::string& path) {
  return is_object_location(path) ? std::make_unique<Input>(*this, path) : local_files_.open_file(path);
}

void ObjectFileSystem::replace_file(const std::string& path, Buffer content,
                                    std::function<void(const Status&)> callback) {
  CHAINPS_CHECK(!is_object_location(path));
  local_files_.replace_file(path, std::move(content), std::move(callback));
}

void ObjectFileSystem::publish_file(const std::string& path, Buffer content,
                                    std::function<void(const Status&)> callback) {
  if (!is_object_location(path)) return local_files_.publish_file(path, std::move(content), std::move(callback));
  submit_job(
      path,
      [path, content = std::move(content), client = S3Client(stop_source_.get_token())] {
        client.publish_object(path, content);
      },
      std::move(callback));
}

void ObjectFileSystem::remove_file(const std::string& path) {
  if (!is_object_location(path)) return local_files_.remove_file(path);
  if (removed_paths_.contains(path)) return;
  submit_job(
      path, [path, client = S3Client(stop_source_.get_token())] { client.remove_object(path); },
      [this, path](const Status&) { removed_paths_.erase(path); });
  removed_paths_.insert(path);
}

void ObjectFileSystem::list_directory(const std::string& path,
                                      std::function<void(const Status&, std::vector<std::string>)> callback) {
  if (!is_object_location(path)) return local_files_.list_directory(path, std::move(callback));
  const auto names = std::make_shared<std::vector<std::string>>();
  submit_job(
      path, [names, path, client = S3Client(stop_source_.get_token())] { *names = client.list_directory(path); },
      [names, callback = std::move(callback)](const Status& status) { callback(status, std::move(*names)); });
}

}  // namespace chainps
