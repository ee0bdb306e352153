#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace chainps {

/// Reads one table of a TOML file strictly. Each failure throws an Error that names the file, the key and the value.
/// A key without a `fallback` is required. Bounds are inclusive. Call reject_unknown_keys() after the last read.
class TomlReader {
 public:
  static TomlReader parse_file(const std::filesystem::path& path);
  /// Errors name `source_name` as the file.
  static TomlReader parse_text(std::string_view text, std::string_view source_name);

  [[nodiscard]] bool has_key(std::string_view key) const;

  int64_t read_integer(std::string_view key, int64_t minimum, int64_t maximum, std::optional<int64_t> fallback = {});
  /// Accepts an integer too.
  double read_float(std::string_view key, double minimum, double maximum, std::optional<double> fallback = {});
  bool read_boolean(std::string_view key, std::optional<bool> fallback = {});
  std::string read_string(std::string_view key, std::optional<std::string_view> fallback = {});
  /// Returns the enumerator whose value is the index of the string in `names`.
  template <class Enum>
  Enum read_enum(std::string_view key, std::span<const std::string_view> names, std::optional<Enum> fallback = {}) {
    return fallback && !mark_known(key) ? *fallback : static_cast<Enum>(read_name_index(key, names));
  }

  // A missing array is empty.
  std::vector<std::string> read_strings(std::string_view key);
  std::vector<TomlReader> read_tables(std::string_view key);

  void reject_unknown_keys() const;
  /// Throws "<file>:<line>: <key> = <value>: <reason>".
  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const;

 private:
  struct Table;

  explicit TomlReader(std::shared_ptr<const Table> table) : table_(std::move(table)) {}

  /// Returns has_key(key).
  bool mark_known(std::string_view key);
  void require_key(std::string_view key);
  size_t read_name_index(std::string_view key, std::span<const std::string_view> names);

  std::shared_ptr<const Table> table_;
  std::vector<std::string> known_keys_;
};

}  // namespace chainps
