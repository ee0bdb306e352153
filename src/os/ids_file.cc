#include "os/ids_file.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>

#include "base/error.h"

namespace chainps {
namespace {

std::optional<uint64_t> parse_row_id(std::string_view text) {
  const auto parse = [&](auto id) -> std::optional<uint64_t> {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
    return error == std::errc{} && end == text.data() + text.size() ? std::optional<uint64_t>(id) : std::nullopt;
  };
  return text.starts_with('-') ? parse(int64_t{}) : parse(uint64_t{});
}

}  // namespace

std::vector<uint64_t> parse_ids_file(std::istream& input, std::string_view path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::vector<uint64_t> ids;
  for (std::string word; input >> word;) {
    if (ids.empty() && word.starts_with(kByteOrderMark)) word.erase(0, kByteOrderMark.size());
    if (word.empty()) continue;
    const std::optional<uint64_t> id = parse_row_id(word);
    if (!id) {
      throw_error(StatusCode::kInvalidArgument,
                  "--ids-file {}: id number {} must be a decimal 64-bit integer, got {:?}", path, ids.size() + 1,
                  word.substr(0, 40));
    }
    ids.push_back(*id);
  }
  if (!input.eof()) throw_error(StatusCode::kIoError, "cannot read --ids-file {}: {}", path, std::strerror(errno));
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

}  // namespace chainps
