#pragma once

#include <algorithm>
#include <string>

namespace chainps {

/// Keeps a name chosen by a user from starting a new line or a terminal escape sequence.
inline std::string replace_control_characters(std::string line) {
  std::ranges::replace_if(line, [](unsigned char character) { return character < ' '; }, '?');
  return line;
}

}  // namespace chainps
