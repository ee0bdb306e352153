#pragma once

#include <fmt/format.h>

#include <utility>

#include "chainps/status.h"

namespace chainps {

template <class... Arguments>
Status make_status(StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

template <class... Arguments>
[[noreturn]] void throw_error(StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace chainps
