#pragma once

#include <fmt/format.h>

#include <string_view>

namespace chainps {

/// Receives each log message. The default sink writes one timestamped line to standard error.
using LogSink = void (*)(std::string_view message);

/// A null `sink` disables logging.
void set_log_sink(LogSink sink);
void write_formatted_log(fmt::string_view format, fmt::format_args arguments);

template <class... Arguments>
void write_log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_formatted_log(format, fmt::make_format_args(arguments...));
}

}  // namespace chainps
