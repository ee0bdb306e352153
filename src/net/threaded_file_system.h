#pragma once

#include <memory>

#include "net/event_loop.h"
#include "os/file_job_pool.h"
#include "os/locked_directory.h"
#include "os/space_reservation.h"
#include "wire/file_system.h"

namespace chainps {

/// The FileSystem of real processes. It makes its system calls on background threads, which start on first use.
/// Destroy it after `loop` has stopped and before `loop` is destroyed.
class ThreadedFileSystem final : public FileSystem {
 public:
  /// Returns the directory that has the files. An operation uses the one that is current when it is submitted.
  using DirectoryProvider = std::function<std::shared_ptr<LockedDirectory>()>;

  /// With `get_directory`, only the last component of a path selects the file, and publish_file() and list_directory()
  /// must not be called. Without it, measure_free_bytes() knows no size. The bytes of `reservation` do not count as
  /// free.
  explicit ThreadedFileSystem(EventLoop& loop, size_t max_thread_count = FileJobPool::kMaxThreadCount,
                              DirectoryProvider get_directory = {}, const SpaceReservation* reservation = nullptr)
      : loop_(loop), get_directory_(std::move(get_directory)), reservation_(reservation), pool_(max_thread_count) {}

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void remove_file(const std::string& path) override;
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override;
  void measure_free_bytes(const std::string& path, const std::function<void(uint64_t)>& callback) override;
  Duration take_longest_service_time() override { return pool_.take_longest_service_time(); }

 private:
  class Output;
  class Input;

  /// Runs `operation` in the background, then `callback` on the loop with the error that it threw, if any.
  void submit_job(const std::string& path, std::function<void()> operation,
                  std::function<void(const Status&)> callback = {});
  /// Returns null if files are found by their paths.
  [[nodiscard]] std::shared_ptr<LockedDirectory> find_directory() const {
    return get_directory_ ? get_directory_() : nullptr;
  }

  /// See SpaceReservation::Holder. Only jobs call it.
  void prepare_write(uint64_t byte_count) const;
  /// `free_bytes` is that of the file system of the directory provider, or UINT64_MAX.
  [[nodiscard]] uint64_t subtract_reservation(uint64_t free_bytes) const;

  EventLoop& loop_;
  DirectoryProvider get_directory_;
  const SpaceReservation* reservation_;
  FileJobPool pool_;
};

}  // namespace chainps
