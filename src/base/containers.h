#pragma once

#include <algorithm>

namespace chainps {

template <class Container, class Value>
bool contains_value(const Container& container, const Value& value) {
  return std::ranges::find(container, value) != container.end();
}

/// Returns a pointer to the first element whose `projection` equals `key`, or null.
template <class Container, class Key, class Projection>
auto* find_element(Container& container, const Key& key, Projection projection) {
  const auto position = std::ranges::find(container, key, projection);
  return position == container.end() ? nullptr : &*position;
}

}  // namespace chainps
