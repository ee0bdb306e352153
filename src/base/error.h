#pragma once

#include <fmt/format.h>

#include <utility>

#include "base/text.h"
#include "chainps/status.h"

namespace chainps {

/// The message has no control characters except line breaks, whatever names or paths it includes.
template <class... Arguments>
Status make_status(StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, replace_control_characters_in_lines(fmt::format(format, std::forward<Arguments>(arguments)...))};
}

template <class... Arguments>
[[noreturn]] void throw_error(StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(make_status(code, format, std::forward<Arguments>(arguments)...));
}

}  // namespace chainps
