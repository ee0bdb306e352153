#pragma once

#include <pthread.h>

#include <chrono>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/steady_condition.h"
#include "chainps/log.h"

namespace chainps {

/// Delivers the process's log messages in order, on a thread that exists only while there are some.
class LogQueue {
 public:
  static LogQueue& get_instance();

  void set_callback(LogCallback callback);
  /// Drops the message if the queue is full.
  void append_message(LogLevel level, std::string text);
  /// If it returns true, the thread has exited too, which a caller of fork() may need.
  bool flush_messages();

 private:
  struct Message {
    std::chrono::system_clock::time_point time;
    LogLevel level{};
    std::string text;
    size_t dropped_successor_count = 0;
  };

  LogQueue();
  void start_thread();
  void deliver_messages();
  void reset_in_child();

  std::mutex mutex_;
  SteadyCondition idle_condition_;
  std::shared_ptr<const LogCallback> callback_;
  std::deque<Message> messages_;
  size_t queued_bytes_ = 0;
  bool is_delivering_ = false;
  std::optional<pthread_t> thread_;  // Not a std::thread, which a forked child could not discard.
};

}  // namespace chainps
