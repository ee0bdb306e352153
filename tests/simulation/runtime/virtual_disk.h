#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "runtime/virtual_loop.h"
#include "wire/file_system.h"

namespace chainps::simulation {

/// The files and the faults of one disk. It outlives the processes that use it.
struct VirtualDisk {
  struct File {
    std::vector<std::byte> content;
    size_t synced_bytes = 0;
    bool is_name_synced = false;
  };

  /// What a snapshot of the block device holds: the synced bytes of each file, by path.
  struct Image {
    std::map<std::string, File> files;
    DiskId id{};
  };

  [[nodiscard]] Image take_image() const;
  /// A default `image` formats the disk. Crash the processes that use the disk first.
  void restore_image(const Image& image);
  /// Drops, truncates or corrupts what was not synced. Crash the processes that use the disk first.
  void lose_power(Random& random);
  /// Clears `is_hung`, and completes the operations that were waiting.
  void resume_operations();
  /// Gives it free space and its normal speed.
  void end_faults();
  [[nodiscard]] size_t count_used_bytes() const;

  std::map<std::string, std::shared_ptr<File>> files;  // By path.
  DiskId id{};                                         // 0 until a server starts on it.
  std::vector<ServerId> users;                         // Every server process that has started on it.
  size_t capacity_bytes = SIZE_MAX;
  bool has_refused_write = false;
  Duration min_latency = 50us;
  Duration max_latency = 2ms;
  Duration added_latency{};
  bool is_hung = false;
  std::vector<Task> hung_operations;
};

/// One thread's access to a VirtualDisk. Operations on different paths are reordered, and a crash cancels them.
class VirtualFileSystem final : public FileSystem {
 public:
  VirtualFileSystem(VirtualDisk& disk, Scheduler& scheduler, VirtualLoop& loop)
      : disk_(disk), scheduler_(scheduler), loop_(loop) {}

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void remove_file(const std::string& path) override;
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override;

 private:
  class Output;
  class Input;

  Status write_file(const std::string& path, const Buffer& content);
  void schedule_operation(const std::string& path, Task operation);
  [[nodiscard]] Status check_capacity(const std::string& path, size_t byte_count) const;

  VirtualDisk& disk_;
  Scheduler& scheduler_;
  VirtualLoop& loop_;
  std::map<std::string, TimePoint> last_operation_times_;
};

}  // namespace chainps::simulation
