#include "base/text.h"

#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>

#include <vector>

namespace chainps {

std::string replace_control_characters(std::string line) {
  for (size_t index = 0; index < line.size(); ++index) {
    const auto byte = static_cast<unsigned char>(line[index]);
    const bool is_c1_control =
        byte == 0xc2 && (static_cast<unsigned char>(line[index + 1]) & 0xe0U) == 0x80;  // U+0080 to U+009F
    if (byte < ' ' || byte == 0x7f || is_c1_control) line.replace(index, is_c1_control ? 2 : 1, "?");
  }
  return line;
}

std::string replace_control_characters_in_lines(const std::string& text) {
  std::vector<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\n'; });
  for (std::string& line : lines) line = replace_control_characters(line);
  return boost::join(lines, "\n");
}

std::string quote_shell_word(const std::string& word) {
  return "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

}  // namespace chainps
