#pragma once

#include <nlohmann/json.hpp>

#include <string_view>

namespace chainps {

/// Copies and comparisons of a document recurse once per level.
inline constexpr size_t kMaxJsonDepth = 32;
/// A value of two bytes takes up to 100 in memory. The header of 400,000 tensors has fewer values.
inline constexpr size_t kMaxJsonValueCount = 4'000'000;

/// Parses JSON from outside the process. Throws nlohmann::json::exception if it is invalid or exceeds the limits above.
inline nlohmann::json parse_bounded_json(std::string_view text) {
  size_t depth = 0;
  size_t value_count = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) {
      index += character == '\\' ? 1 : 0;
      continue;
    }
    const bool is_opening = character == '[' || character == '{';
    depth += is_opening ? 1 : 0;
    depth -= (character == ']' || character == '}') && depth > 0 ? 1 : 0;
    value_count += is_opening || character == ',' ? 1 : 0;
    if (depth <= kMaxJsonDepth && value_count <= kMaxJsonValueCount) continue;
    constexpr int kSyntaxErrorId = 101;
    throw nlohmann::json::parse_error::create(
        kSyntaxErrorId, index + 1,
        "over " + std::to_string(kMaxJsonDepth) + " levels or " + std::to_string(kMaxJsonValueCount) + " values",
        nullptr);
  }
  return nlohmann::json::parse(text);
}

/// Returns null instead of throwing.
inline nlohmann::json try_parse_bounded_json(std::string_view text) try {
  return parse_bounded_json(text);
} catch (const nlohmann::json::exception&) {
  return nullptr;
}

}  // namespace chainps
