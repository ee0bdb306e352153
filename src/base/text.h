#pragma once

#include <string>

namespace chainps {

/// Keeps a name chosen by a user from starting a new line or a terminal escape sequence.
std::string replace_control_characters(std::string line);
/// Likewise for a text of several lines, whose line breaks remain.
std::string replace_control_characters_in_lines(const std::string& text);

std::string quote_shell_word(const std::string& word);

}  // namespace chainps
