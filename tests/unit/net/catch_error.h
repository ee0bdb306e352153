#pragma once

#include <functional>
#include <string>

#include "chainps/status.h"

namespace chainps {

/// Returns the message of the Error that `function` throws, or an empty string.
inline std::string catch_error(const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

}  // namespace chainps
