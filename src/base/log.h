#pragma once

#include <fmt/format.h>

#include <array>
#include <string_view>

#include "chainps/log.h"

namespace chainps {

inline constexpr std::array<std::string_view, 4> kLogLevelNames = {"info", "warning", "error", "off"};

/// For tests: receives each message on the thread that writes it, in place of the background delivery.
using LogSink = void (*)(std::string_view message);

/// A null `sink` disables logging.
void set_log_sink(LogSink sink);
void write_formatted_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

// These never wait for the log's destination. Call flush_log() before exec(), _exit() or abort().

template <class... Arguments>
void write_log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_formatted_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <class... Arguments>
void write_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_formatted_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <class... Arguments>
void write_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_formatted_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace chainps
