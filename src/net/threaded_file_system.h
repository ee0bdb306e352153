#pragma once

#include <memory>

#include "net/event_loop.h"
#include "os/file_job_pool.h"
#include "wire/file_system.h"

namespace chainps {

/// The FileSystem of real processes. It makes its system calls on background threads, which start on first use.
/// Destroy it after `loop` has stopped and before `loop` is destroyed.
class ThreadedFileSystem final : public FileSystem {
 public:
  /// Maps a path to the one that the system call gets. Background threads call it.
  using PathResolver = std::function<std::string(const std::string&)>;

  explicit ThreadedFileSystem(EventLoop& loop, size_t max_thread_count = FileJobPool::kMaxThreadCount,
                              PathResolver resolve_path = std::identity())
      : loop_(loop), resolve_path_(std::move(resolve_path)), pool_(max_thread_count) {}

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void remove_file(const std::string& path) override;
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override;
  void measure_free_bytes(const std::string& path, const std::function<void(uint64_t)>& callback) override;

 private:
  class Output;
  class Input;

  /// Runs `operation` in the background, then `callback` on the loop with the error that it threw, if any.
  void submit_job(const std::string& path, std::function<void()> operation,
                  std::function<void(const Status&)> callback = {});
  /// The same, for an `operation` that takes the resolved `path`.
  void submit_job(const std::string& path, std::function<void(const std::string&)> operation,
                  std::function<void(const Status&)> callback = {});

  EventLoop& loop_;
  PathResolver resolve_path_;
  FileJobPool pool_;
};

}  // namespace chainps
