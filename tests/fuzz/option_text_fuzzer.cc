#include <algorithm>
#include <sstream>

#include "base/check.h"
#include "base/error.h"
#include "base/retention.h"
#include "fuzz/fuzz_target.h"
#include "os/ids_file.h"

// An input is an --ids-file, a --shards-file and a list of retention rules, one per line, at once.
namespace chainps {
namespace {

std::vector<uint64_t> parse_ids(const std::string& text) {
  std::istringstream input(text);
  return parse_ids_file(input, "ids.txt");
}

void check_ids_file(const std::string& text) {
  const std::vector<uint64_t> ids = parse_ids(text);
  CHAINPS_CHECK(std::ranges::adjacent_find(ids, std::greater_equal{}) == ids.end());
  // The same ids as signed numbers, with a byte order mark and CRLF.
  std::string windows_text = "\xEF\xBB\xBF";
  for (const uint64_t id : ids) windows_text += std::to_string(static_cast<int64_t>(id)) + "\r\n";
  CHAINPS_CHECK(parse_ids(windows_text) == ids);
}

void check_shards_file(const std::string& text) {
  std::istringstream input(text);
  for (const std::string& name : parse_shards_file(input, "shards.txt"))
    CHAINPS_CHECK(!name.empty() && name.find_first_of("\t\r\n") == std::string::npos && name.back() != ' ');
}

void check_retention_rules(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream input(text);
  for (std::string line; std::getline(input, line);) lines.push_back(line);
  const std::vector<RetentionRule> rules = parse_retention_rules(lines);
  CHAINPS_CHECK(rules.size() == lines.size());
  std::vector<int64_t> unix_times_s(100);
  for (int64_t index = 0; int64_t& unix_time_s : unix_times_s) unix_time_s = 1'800'000'000 + 600 * index++;
  const std::vector<bool> is_retained = select_retained_checkpoints(unix_times_s, rules);
  CHAINPS_CHECK(is_retained.back());
  CHAINPS_CHECK(static_cast<size_t>(std::ranges::count(is_retained, true)) <= count_retained_checkpoints(rules));
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  std::vector<FuzzInput> seeds;
  for (const std::string_view text : {"\xEF\xBB\xBF-1\r\n7\r 7\n18446744073709551615", "90s:3\n10m:6\n1h:24\n7d:4"}) {
    const auto bytes = std::as_bytes(std::span(text));
    seeds.emplace_back(bytes.begin(), bytes.end());
  }
  return seeds;
}

void run_input(std::span<const std::byte> input) {
  const std::string text(reinterpret_cast<const char*>(input.data()), input.size());
  for (const auto check_text : {check_ids_file, check_shards_file, check_retention_rules}) {
    try {
      check_text(text);
    } catch (const Error& error) {
      CHAINPS_CHECK(error.get_code() == StatusCode::kInvalidArgument);
    }
  }
}

}  // namespace chainps
