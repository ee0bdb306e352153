#include "base/log_queue.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

#include "base/ids.h"
#include "base/log.h"
#include "base/scoped_signal_block.h"
#include "base/time.h"
#include "base/units.h"

namespace chainps {
namespace {

constexpr size_t kMaxQueuedLogBytes = 1 * kMiB;
constexpr Duration kLogFlushTimeout = 1s;

void write_to_standard_error(std::chrono::system_clock::time_point time, LogLevel level, std::string_view text) {
  const std::string line =
      fmt::format("{:%FT%T}.{:03}Z {} {}\n", fmt::gmtime(std::chrono::system_clock::to_time_t(time)),
                  time.time_since_epoch() / 1ms % 1000, kLogLevelNames.at(to_underlying(level)), text);
  // A blocked fputs() would hold the lock of stderr, and so block other threads too.
  for (std::string_view remainder = line; !remainder.empty();) {
    const ssize_t size = write(STDERR_FILENO, remainder.data(), remainder.size());
    if (size <= 0) return;
    remainder.remove_prefix(size);
  }
}

}  // namespace

LogQueue& LogQueue::get_instance() {
  static LogQueue& queue = *new LogQueue;  // Never destroyed, because threads may log during exit.
  return queue;
}

LogQueue::LogQueue() {
  pthread_atfork([] { get_instance().mutex_.lock(); }, [] { get_instance().mutex_.unlock(); },
                 [] { get_instance().reset_in_child(); });
  std::atexit([] { get_instance().flush_messages(); });
}

/// The messages, the thread and the waiters belong to the parent.
void LogQueue::reset_in_child() {
  messages_.clear();
  queued_bytes_ = 0;
  is_delivering_ = false;
  thread_.reset();
  std::construct_at(&idle_condition_);
  mutex_.unlock();
}

void LogQueue::set_callback(LogCallback callback) {
  auto shared_callback = callback ? std::make_shared<const LogCallback>(std::move(callback)) : nullptr;
  const std::scoped_lock lock(mutex_);
  callback_.swap(shared_callback);
}

void LogQueue::append_message(LogLevel level, std::string text) {
  const std::scoped_lock lock(mutex_);
  if (queued_bytes_ < kMaxQueuedLogBytes) {
    queued_bytes_ += sizeof(Message) + text.size();
    messages_.push_back({std::chrono::system_clock::now(), level, std::move(text)});
  } else {
    ++messages_.back().dropped_successor_count;
  }
  if (!is_delivering_) start_thread();
}

/// At the limit on threads, the next message tries again.
void LogQueue::start_thread() {
  if (const std::optional thread = std::exchange(thread_, std::nullopt)) pthread_detach(*thread);
  const auto run_thread = [](void* queue) -> void* {
    static_cast<LogQueue*>(queue)->deliver_messages();
    return nullptr;
  };
  const ScopedSignalBlock signal_block;
  if (pthread_t thread{}; pthread_create(&thread, nullptr, run_thread, this) == 0) thread_ = thread;
  is_delivering_ = thread_.has_value();
}

void LogQueue::deliver_messages() {
  std::unique_lock lock(mutex_);
  while (!messages_.empty()) {
    const Message message = std::move(messages_.front());
    messages_.pop_front();
    queued_bytes_ -= sizeof(Message) + message.text.size();
    std::shared_ptr callback = callback_;
    lock.unlock();
    const auto deliver_text = [&](LogLevel level, std::string_view text) {
      callback ? (*callback)(level, text) : write_to_standard_error(message.time, level, text);
    };
    deliver_text(message.level, message.text);
    if (message.dropped_successor_count > 0) {
      deliver_text(LogLevel::kWarning, fmt::format("dropped {} log messages, because their destination was blocked",
                                                   message.dropped_successor_count));
    }
    callback.reset();
    lock.lock();
  }
  is_delivering_ = false;
  idle_condition_.notify_all();
}

bool LogQueue::flush_messages() {
  std::unique_lock lock(mutex_);
  if (!idle_condition_.wait_for(lock, kLogFlushTimeout, [this] { return !is_delivering_; })) return false;
  if (const std::optional thread = std::exchange(thread_, std::nullopt)) pthread_join(*thread, nullptr);
  return messages_.empty();
}

}  // namespace chainps
