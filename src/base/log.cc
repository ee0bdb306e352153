#include "base/log.h"

#include <fmt/chrono.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>

#include "base/text.h"

namespace chainps {
namespace {

void write_to_standard_error(std::string_view message) {
  const auto now = std::chrono::system_clock::now();
  const auto milliseconds = std::chrono::duration_cast<std::chrono::milliseconds>(now.time_since_epoch()).count();
  const std::string line = fmt::format("{:%FT%T}.{:03}Z {}", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                                       milliseconds % 1000, message);
  std::fputs((replace_control_characters(line) + '\n').c_str(), stderr);
}

std::atomic<LogSink> log_sink = write_to_standard_error;

}  // namespace

void set_log_sink(LogSink sink) { log_sink = sink; }

void write_formatted_log(fmt::string_view format, fmt::format_args arguments) {
  if (const LogSink sink = log_sink) sink(fmt::vformat(format, arguments));
}

}  // namespace chainps
