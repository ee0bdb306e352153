#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace chainps {

/// Divides Unix time into intervals, and keeps the first checkpoint of each of the last `count` that have one.
struct RetentionRule {
  int64_t interval_s = 0;
  uint32_t count = 0;

  bool operator==(const RetentionRule&) const = default;
};

/// The latest periodic checkpoints are kept without any rule.
inline constexpr size_t kMinRetainedCheckpointCount = 2;

/// Parses a positive integer and a unit, such as "90s", "10m", "1h" or "7d". Returns 0 for any other text.
int64_t parse_duration_s(std::string_view text);
/// Parses rules such as "1h:24". Throws kInvalidArgument.
std::vector<RetentionRule> parse_retention_rules(const std::vector<std::string>& texts);
/// Returns the most checkpoints that select_retained_checkpoints() keeps.
size_t count_retained_checkpoints(std::span<const RetentionRule> rules);
/// Returns whether to keep each of the checkpoints with these times, which are in the order of their saves.
std::vector<bool> select_retained_checkpoints(std::span<const int64_t> unix_times_s,
                                              std::span<const RetentionRule> rules);

}  // namespace chainps
