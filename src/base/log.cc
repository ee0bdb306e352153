#include "base/log.h"

#include <atomic>

#include "base/log_queue.h"
#include "base/text.h"

namespace chainps {
namespace {
std::atomic<LogLevel> minimum_log_level = LogLevel::kInfo;
std::atomic<LogSink> log_sink = nullptr;
}  // namespace

void set_log_level(LogLevel level) { minimum_log_level = level; }

void set_log_callback(LogCallback callback) { LogQueue::get_instance().set_callback(std::move(callback)); }

bool flush_log() { return LogQueue::get_instance().flush_messages(); }

void set_log_sink(LogSink sink) {
  log_sink = sink;
  set_log_level(sink != nullptr ? LogLevel::kInfo : LogLevel::kOff);
}

void write_formatted_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < minimum_log_level) return;
  const std::string text = fmt::vformat(format, arguments);
  if (const LogSink sink = log_sink) return sink(text);
  LogQueue::get_instance().append_message(level, replace_control_characters(text));
}

}  // namespace chainps
