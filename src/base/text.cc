#include "base/text.h"

#include <boost/algorithm/string/replace.hpp>

#include <algorithm>

namespace chainps {

std::string replace_control_characters(std::string line) {
  std::ranges::replace_if(line, [](unsigned char character) { return character < ' '; }, '?');
  return line;
}

std::string quote_shell_word(const std::string& word) {
  return "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

}  // namespace chainps
