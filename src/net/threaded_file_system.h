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
  explicit ThreadedFileSystem(EventLoop& loop, size_t max_thread_count = FileJobPool::kMaxThreadCount)
      : loop_(loop), pool_(max_thread_count) {}

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void remove_file(const std::string& path) override;
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override;
  void measure_directory(const std::string& path, const std::function<bool(const std::string&)>& selects_file,
                         const std::function<void(std::optional<DirectorySpace>)>& callback) override;
  void measure_free_bytes(const std::string& path, const std::function<void(uint64_t)>& callback) override;

 private:
  class Output;
  class Input;

  /// Runs `operation` in the background, then `callback` on the loop with the error that it threw, if any.
  void submit_job(const std::string& path, std::function<void()> operation,
                  std::function<void(const Status&)> callback = {});

  EventLoop& loop_;
  FileJobPool pool_;
};

}  // namespace chainps
