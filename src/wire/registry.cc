#include "wire/registry.h"

#include <algorithm>
#include <span>

namespace chainps {

RegistryUpdate Registry::make_update(const RegistryVersion& known) const {
  constexpr size_t kMaxChangeCount = 1024;
  const size_t first_index = std::min<size_t>(known.change_count, changes.size());
  const auto missing = std::span(changes).subspan(first_index, std::min(kMaxChangeCount, changes.size() - first_index));
  return {highest_owner, first_index, {missing.begin(), missing.end()}};
}

void Registry::apply_update(const RegistryUpdate& update) {
  highest_owner = std::max(highest_owner, update.highest_owner);
  if (update.first_index > changes.size()) return;
  for (size_t index = changes.size() - update.first_index; index < update.changes.size(); ++index) {
    changes.push_back(update.changes[index]);
  }
}

}  // namespace chainps
