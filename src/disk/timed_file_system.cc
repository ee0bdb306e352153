#include "disk/timed_file_system.h"

#include <algorithm>

#include "wire/control_messages.h"

namespace chainps {
namespace {
/// How long a completed operation counts as recent.
constexpr Duration kDelayRetention = 5 * kHeartbeatInterval;
}  // namespace

template <class... Arguments>
std::function<void(Arguments...)> TimedFileSystem::measure_operation(std::function<void(Arguments...)> callback) {
  auto start_time = std::make_shared<Duration>(get_running_time());
  start_times_.push_back(start_time);
  return [this, start_time = std::move(start_time), callback = std::move(callback)](Arguments... arguments) {
    const Duration end_time = get_running_time();
    latencies_.record_latency(end_time - *start_time);
    if (end_time - *start_time >= longest_duration_) {
      longest_duration_ = end_time - *start_time;
      longest_end_time_ = end_time;
    }
    callback(std::forward<Arguments>(arguments)...);
  };
}

class TimedFileSystem::Output final : public OutputFile {
 public:
  Output(TimedFileSystem& parent, const std::string& path)
      : parent_(parent), file_(parent.file_system_.create_file(path)) {}

  void take_reserved_space(uint64_t byte_count) override { file_->take_reserved_space(byte_count); }
  void append_bytes(Buffer bytes) override { file_->append_bytes(std::move(bytes)); }
  void sync_bytes(std::function<void(const Status&)> callback) override {
    file_->sync_bytes(parent_.measure_operation(std::move(callback)));
  }
  [[nodiscard]] size_t get_queued_bytes() const override { return file_->get_queued_bytes(); }
  [[nodiscard]] uint64_t get_free_bytes() const override { return file_->get_free_bytes(); }

 private:
  TimedFileSystem& parent_;
  std::unique_ptr<OutputFile> file_;
};

class TimedFileSystem::Input final : public InputFile {
 public:
  Input(TimedFileSystem& parent, const std::string& path)
      : parent_(parent), file_(parent.file_system_.open_file(path)) {}

  void read_bytes(std::function<void(const Status&, Buffer)> callback) override {
    file_->read_bytes(parent_.measure_operation(std::move(callback)));
  }

 private:
  TimedFileSystem& parent_;
  std::unique_ptr<InputFile> file_;
};

std::unique_ptr<OutputFile> TimedFileSystem::create_file(const std::string& path) {
  return std::make_unique<Output>(*this, path);
}

std::unique_ptr<InputFile> TimedFileSystem::open_file(const std::string& path) {
  return std::make_unique<Input>(*this, path);
}

void TimedFileSystem::replace_file(const std::string& path, Buffer content,
                                   std::function<void(const Status&)> callback) {
  file_system_.replace_file(path, std::move(content), measure_operation(std::move(callback)));
}

void TimedFileSystem::publish_file(const std::string& path, Buffer content,
                                   std::function<void(const Status&)> callback) {
  file_system_.publish_file(path, std::move(content), measure_operation(std::move(callback)));
}

Duration TimedFileSystem::get_running_time() const {
  return running_time_ + std::min<Duration>(transport_.get_time() - tick_time_, kHeartbeatInterval);
}

void TimedFileSystem::handle_tick() {
  running_time_ = get_running_time();
  tick_time_ = transport_.get_time();
  std::erase_if(start_times_, [](const std::weak_ptr<Duration>& start_time) { return start_time.expired(); });
  if (running_time_ - longest_end_time_ > kDelayRetention) longest_duration_ = {};
  if (const Duration service_time = file_system_.take_longest_service_time();
      service_time >= longest_service_time_ || running_time_ - service_end_time_ > kDelayRetention) {
    longest_service_time_ = service_time;
    service_end_time_ = running_time_;
  }
}

Duration TimedFileSystem::get_delay() const {
  for (const std::weak_ptr<Duration>& entry : start_times_) {
    if (const auto start_time = entry.lock()) return std::max(longest_duration_, get_running_time() - *start_time);
  }
  return longest_duration_;
}

}  // namespace chainps
