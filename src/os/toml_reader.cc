#include "os/toml_reader.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "os/file.h"

namespace chainps {

struct TomlReader::Table {
  std::shared_ptr<const toml::table> values;  // Shares ownership of the whole document.
  std::string source_name;
  std::string key_prefix;  // Such as "tables[2]."

  [[nodiscard]] toml::node_view<const toml::node> find_value(std::string_view key) const { return (*values)[key]; }
};

TomlReader TomlReader::parse_file(const std::filesystem::path& path) {
  return parse_text(read_file(path), path.native());
}

TomlReader TomlReader::parse_text(std::string_view text, std::string_view source_name) {
  try {
    auto document = std::make_shared<toml::table>(toml::parse(text));
    return TomlReader(std::make_shared<Table>(Table{std::move(document), std::string(source_name), ""}));
  } catch (const toml::parse_error& error) {
    throw_error(StatusCode::kInvalidArgument, "{}:{}: {}", source_name, error.source().begin.line, error.description());
  }
}

bool TomlReader::has_key(std::string_view key) const { return table_->values->contains(key); }

int64_t TomlReader::read_integer(std::string_view key, int64_t minimum, int64_t maximum,
                                 std::optional<int64_t> fallback) {
  if (fallback && !mark_known(key)) return *fallback;
  require_key(key);
  const std::optional value = table_->find_value(key).value_exact<int64_t>();
  if (value && *value >= minimum && *value <= maximum) return *value;
  reject_value(key, fmt::format("expected an integer from {} to {}", minimum, maximum));
}

double TomlReader::read_float(std::string_view key, double minimum, double maximum, std::optional<double> fallback) {
  if (fallback && !mark_known(key)) return *fallback;
  require_key(key);
  const std::optional value = table_->find_value(key).value<double>();
  if (value && *value >= minimum && *value <= maximum) return *value;
  reject_value(key, fmt::format("expected a number from {} to {}", minimum, maximum));
}

bool TomlReader::read_boolean(std::string_view key, std::optional<bool> fallback) {
  if (fallback && !mark_known(key)) return *fallback;
  require_key(key);
  if (const std::optional value = table_->find_value(key).value_exact<bool>()) return *value;
  reject_value(key, "expected true or false");
}

std::string TomlReader::read_string(std::string_view key, std::optional<std::string_view> fallback) {
  if (fallback && !mark_known(key)) return std::string(*fallback);
  require_key(key);
  if (const std::optional value = table_->find_value(key).value_exact<std::string>()) return *value;
  reject_value(key, "expected a string");
}

std::vector<std::string> TomlReader::read_strings(std::string_view key) {
  if (!mark_known(key)) return {};
  const toml::array* array = table_->find_value(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
    reject_value(key, "expected an array of strings");
  }
  std::vector<std::string> strings;
  for (const toml::node& element : *array) strings.push_back(element.ref<std::string>());
  return strings;
}

std::vector<TomlReader> TomlReader::read_tables(std::string_view key) {
  if (!mark_known(key)) return {};
  const toml::array* array = table_->find_value(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    reject_value(key, fmt::format("expected an array of tables, written [[{}]]", key));
  }
  std::vector<TomlReader> readers;
  for (const toml::node& element : *array) {
    Table table{.values = {table_->values, element.as_table()},
                .source_name = table_->source_name,
                .key_prefix = fmt::format("{}{}[{}].", table_->key_prefix, key, readers.size())};
    readers.push_back(TomlReader(std::make_shared<Table>(std::move(table))));
  }
  return readers;
}

void TomlReader::reject_unknown_keys() const {
  for (const auto& [key, value] : *table_->values) {
    if (std::ranges::count(known_keys_, key.str()) == 0) {
      reject_value(key, fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void TomlReader::reject_value(std::string_view key, std::string_view reason) const {
  const toml::node_view value = table_->find_value(key);
  if (!value)
    throw_error(StatusCode::kInvalidArgument, "{}: {}{}: {}", table_->source_name, table_->key_prefix, key, reason);
  std::ostringstream text;
  text << value;
  throw_error(StatusCode::kInvalidArgument, "{}:{}: {}{} = {}: {}", table_->source_name,
              value.node()->source().begin.line, table_->key_prefix, key, text.view(), reason);
}

bool TomlReader::mark_known(std::string_view key) {
  if (std::ranges::count(known_keys_, key) == 0) known_keys_.emplace_back(key);
  return has_key(key);
}

void TomlReader::require_key(std::string_view key) {
  if (mark_known(key)) return;
  // The list shows a misspelling of `key`, which reject_unknown_keys() would report too late.
  std::vector<std::string_view> present_keys;
  for (const auto& [present_key, value] : *table_->values) present_keys.push_back(present_key);
  reject_value(key, fmt::format("missing key; the keys present are [{}]", fmt::join(present_keys, ", ")));
}

size_t TomlReader::read_name_index(std::string_view key, std::span<const std::string_view> names) {
  const auto name = std::ranges::find(names, read_string(key));
  if (name == names.end()) reject_value(key, fmt::format("expected one of {}", fmt::join(names, ", ")));
  return name - names.begin();
}

}  // namespace chainps
