#pragma once

#include <array>
#include <memory>

#include "net/event_loop.h"
#include "wire/file_system.h"

namespace chainps {

/// The FileSystem of real processes. It makes its system calls on background threads, which start on first use.
/// Destroy it after `loop` has stopped and before `loop` is destroyed.
class ThreadedFileSystem final : public FileSystem {
 public:
  explicit ThreadedFileSystem(EventLoop& loop);
  ~ThreadedFileSystem() override;

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void remove_file(const std::string& path) override;
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override;

 private:
  class Worker;
  class Output;
  class Input;

  /// One thread serves all operations on a path, which keeps them in order.
  Worker& get_worker(const std::string& path);

  EventLoop& loop_;
  std::array<std::unique_ptr<Worker>, 8> workers_;
};

}  // namespace chainps
