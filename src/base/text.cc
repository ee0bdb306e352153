#include "base/text.h"

#include <boost/algorithm/string/replace.hpp>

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

std::string quote_shell_word(const std::string& word) {
  return "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

}  // namespace chainps
