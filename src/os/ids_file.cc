#include "os/ids_file.h"

#include <algorithm>
#include <array>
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

std::string_view trim_blanks(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

/// A name with quotes, a second column or invisible characters would be a new shard, and so be trained twice.
bool is_literal_name(std::string_view name) {
  // The space, the no-break space, the zero-width space, the ideographic space, and the quote of CSV.
  constexpr std::array<std::string_view, 5> kAmbiguousEnds = {" ", "\u00a0", "\u200b", "\u3000", "\""};
  const auto is_at_end = [&](std::string_view text) { return name.starts_with(text) || name.ends_with(text); };
  const auto is_control = [](unsigned char character) { return character < ' ' || character == 0x7f; };
  return std::ranges::none_of(kAmbiguousEnds, is_at_end) && std::ranges::none_of(name, is_control);
}

/// Passes each line that is not blank to `try_add_line`, and refuses the file if that returns false.
template <class TryAddLine>
void read_lines(std::istream& input, std::string_view option, std::string_view path, std::string_view expected,
                const TryAddLine& try_add_line) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr size_t kMaxQuotedBytes = 200;
  size_t line_number = 0;
  for (std::string text; std::getline(input, text);) {
    std::string_view rest = std::string_view(text).substr(0, text.find_last_not_of('\r') + 1);
    do {
      std::string_view line = rest.substr(0, rest.find('\r'));
      rest.remove_prefix(std::min(line.size() + 1, rest.size()));
      ++line_number;
      if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
      if (trim_blanks(line).empty() || try_add_line(line)) continue;
      throw_error(StatusCode::kInvalidArgument, "{} {}: line {} must be {}, got {:?}", option, path, line_number,
                  expected, line.substr(0, kMaxQuotedBytes));
    } while (!rest.empty());
  }
  if (!input.eof()) throw_error(StatusCode::kIoError, "cannot read {} {}: {}", option, path, std::strerror(errno));
}

}  // namespace

std::vector<uint64_t> parse_ids_file(std::istream& input, std::string_view path) {
  std::vector<uint64_t> ids;
  read_lines(input, "--ids-file", path, "one decimal 64-bit integer", [&](std::string_view line) {
    const std::optional<uint64_t> id = parse_row_id(trim_blanks(line));
    if (id) ids.push_back(*id);
    return id.has_value();
  });
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

std::vector<std::string> parse_shards_file(std::istream& input, std::string_view path) {
  std::vector<std::string> names;
  read_lines(input, "--shards-file", path, "one name without tabs, control characters, or outer spaces or quotes",
             [&](std::string_view line) { return is_literal_name(names.emplace_back(line)); });
  return names;
}

}  // namespace chainps
