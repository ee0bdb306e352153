#include "base/retention.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace chainps {
namespace {

/// The catalog, which is one etcd record, must have room for them.
constexpr size_t kMaxRetainedCheckpointCount = 500;

/// Returns 0 unless all of `text` is a number.
uint32_t parse_positive_integer(std::string_view text) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && end == text.data() + text.size() ? value : 0;
}

}  // namespace

int64_t parse_duration_s(std::string_view text) {
  for (const auto& [suffix, unit_s] : {std::pair{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86400}}) {
    if (text.ends_with(suffix)) return int64_t{unit_s} * parse_positive_integer(text.substr(0, text.size() - 1));
  }
  return 0;
}

std::vector<RetentionRule> parse_retention_rules(const std::vector<std::string>& texts) {
  std::vector<RetentionRule> rules;
  for (const std::string_view text : texts) {
    const size_t colon = text.find(':');
    const RetentionRule rule{parse_duration_s(text.substr(0, colon)),
                             colon == std::string_view::npos ? 0 : parse_positive_integer(text.substr(colon + 1))};
    if (rule.interval_s == 0 || rule.count == 0) {
      throw_error(StatusCode::kInvalidArgument,
                  R"(expected an interval in s, m, h or d and a count, such as "1h:24", got {:?})", text);
    }
    rules.push_back(rule);
  }
  if (count_retained_checkpoints(rules) > kMaxRetainedCheckpointCount) {
    throw_error(StatusCode::kInvalidArgument, "the rules keep {} checkpoints, and the limit is {}",
                count_retained_checkpoints(rules), kMaxRetainedCheckpointCount);
  }
  return rules;
}

size_t count_retained_checkpoints(std::span<const RetentionRule> rules) {
  size_t count = kMinRetainedCheckpointCount;
  for (const RetentionRule& rule : rules) count += rule.count;
  return count;
}

std::vector<bool> select_retained_checkpoints(std::span<const int64_t> unix_times_s,
                                              std::span<const RetentionRule> rules) {
  std::vector<bool> is_retained(unix_times_s.size());
  std::fill_n(is_retained.rbegin(), std::min(is_retained.size(), kMinRetainedCheckpointCount), true);
  for (const auto& [interval_s, count] : rules) {
    for (size_t index = unix_times_s.size(), kept_count = 0; index-- > 0 && kept_count < count;) {
      if (index > 0 && unix_times_s[index - 1] / interval_s == unix_times_s[index] / interval_s) continue;
      is_retained[index] = true;
      ++kept_count;
    }
  }
  return is_retained;
}

}  // namespace chainps
