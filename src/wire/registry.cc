#include "wire/registry.h"

#include <algorithm>
#include <span>

#include "base/hash.h"
#include "wire/codec.h"

namespace chainps {

bool Registry::has_prefix(const RegistryVersion& version) const {
  return version.change_count <= changes_.size() && prefix_digests_[version.change_count] == version.change_digest;
}

std::vector<Buffer> Registry::encode_updates(const RegistryVersion& known, ClusterId cluster_id) const {
  constexpr size_t kMaxChangesPerFrame = 1024;
  std::vector<Buffer> frames;
  if (known.highest_owner < highest_owner_)
    frames.push_back(encode_message(RegistryUpdate{highest_owner_, {}, cluster_id}));
  for (auto missing = std::span(changes_).subspan(has_prefix(known) ? known.change_count : 0); !missing.empty();) {
    const auto part = missing.first(std::min(kMaxChangesPerFrame, missing.size()));
    frames.push_back(encode_message(RegistryUpdate{.changes = {part.begin(), part.end()}, .cluster_id = cluster_id}));
    missing = missing.subspan(part.size());
  }
  return frames;
}

void Registry::apply_update(const RegistryUpdate& update) {
  highest_owner_ = std::max(highest_owner_, update.highest_owner);
  for (const CatalogChange& change : update.changes) {
    if (!indexes_.emplace(change.get_key(), changes_.size()).second) continue;
    changes_.push_back(change);
    prefix_digests_.push_back(prefix_digests_.back() + mix_bits(change.get_key()));
    apply_alterations(change.table.id);
  }
}

const TableRecord* Registry::find_altered_table(TableId table) const {
  const auto entry = altered_tables_.find(table);
  return entry == altered_tables_.end() ? nullptr : &entry->second;
}

// A merge of two copies may deliver the changes of a table in any order.
void Registry::apply_alterations(TableId table) {
  const auto find_definition = [&](size_t new_version) -> const TableRecord* {
    const auto entry =
        indexes_.find(CatalogChange{{table}, false, static_cast<DefinitionVersion>(new_version)}.get_key());
    return entry == indexes_.end() || new_version > kMaxDefinitionVersion ? nullptr : &changes_[entry->second].table;
  };
  const TableRecord* current = find_altered_table(table);
  if (current == nullptr) current = find_definition(0);
  if (current == nullptr) return;
  while (const TableRecord* next = find_definition(current->get_version() + 1)) {
    TableRecord& altered = altered_tables_.try_emplace(table, *current).first->second;
    altered.add_version({next->spec.optimizer, next->spec.row_policy});
    current = &altered;
  }
}

}  // namespace chainps
