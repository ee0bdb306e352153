#pragma once

#include <deque>
#include <memory>

#include "base/latency_histogram.h"
#include "wire/file_system.h"
#include "wire/transport.h"

namespace chainps {

/// Measures the syncs, reads and replacements of another FileSystem, because a disk that hangs reports no error.
/// Time in which the calling thread was paused does not count.
class TimedFileSystem final : public FileSystem {
 public:
  TimedFileSystem(FileSystem& file_system, const Transport& transport)
      : file_system_(file_system), transport_(transport), tick_time_(transport.get_time()) {}

  std::unique_ptr<OutputFile> create_file(const std::string& path) override;
  std::unique_ptr<InputFile> open_file(const std::string& path) override;
  void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) override;
  void remove_file(const std::string& path) override { file_system_.remove_file(path); }
  void list_directory(const std::string& path,
                      std::function<void(const Status&, std::vector<std::string>)> callback) override {
    file_system_.list_directory(path, std::move(callback));
  }
  void measure_free_bytes(const std::string& path, const std::function<void(uint64_t)>& callback) override {
    file_system_.measure_free_bytes(path, callback);
  }

  /// Call it at least every kHeartbeatInterval. A longer gap counts as a pause.
  void handle_tick();
  /// Returns the longest that a pending or recently completed operation has taken.
  [[nodiscard]] Duration get_delay() const;
  /// The same without the wait for a file thread, which says nothing about the disk. As of the last tick.
  [[nodiscard]] Duration get_service_time() const { return longest_service_time_; }
  /// Of all completed operations.
  [[nodiscard]] const LatencyHistogram& get_latencies() const { return latencies_; }

 private:
  class Output;
  class Input;

  [[nodiscard]] Duration get_running_time() const;
  /// Starts the measurement of an operation, which ends when the result is called or destroyed.
  template <class... Arguments>
  std::function<void(Arguments...)> measure_operation(std::function<void(Arguments...)> callback);

  FileSystem& file_system_;
  const Transport& transport_;
  TimePoint tick_time_;
  Duration running_time_{};                          // At `tick_time_`. The times below are running times.
  std::deque<std::weak_ptr<Duration>> start_times_;  // Oldest first. Expired once the operation has ended.
  Duration longest_duration_{};
  Duration longest_end_time_{};
  Duration longest_service_time_{};
  Duration service_end_time_{};
  LatencyHistogram latencies_;
};

}  // namespace chainps
