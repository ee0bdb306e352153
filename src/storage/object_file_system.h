#pragma once

#include <set>
#include <stop_token>

#include "net/event_loop.h"
#include "os/file_job_pool.h"
#include "wire/file_system.h"

namespace chainps {

/// Adds s3:// paths to a FileSystem, within the promises of a CheckpointStore: a file is synced once, at its end, and
/// is invisible until then. Requests run on background threads, so a slow store delays nothing but its own files.
/// Destroy it after `loop` has stopped and before `loop` is destroyed.
class ObjectFileSystem final : public FileSystem {
 public:
  ObjectFileSystem(EventLoop& loop, FileSystem& local_files, size_t max_thread_count)
      : loop_(loop), local_files_(local_files), pool_(max_thread_count) {}
  /// Cancels the requests, so that an unreachable store does not delay a stop.
  ~ObjectFileSystem() override { stop_source_.request_stop(); }

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  /// Only for a local path.
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  /// See S3Client::remove_object().
  void remove_file(const std::string& path) override;
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override;

 private:
  class Upload;
  class Output;
  class Input;

  /// Runs `operation` after the earlier ones of `queue`, then `callback` on the loop with the error that it threw.
  void submit_job(const std::string& queue, std::function<void()> operation,
                  std::function<void(const Status&)> callback);

  EventLoop& loop_;
  FileSystem& local_files_;
  std::stop_source stop_source_;
  std::set<std::string> removed_paths_;  // Whose last operation is a pending removal. Callers repeat those.
  FileJobPool pool_;
};

}  // namespace chainps
