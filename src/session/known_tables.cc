#include "session/known_tables.h"

#include "base/containers.h"
#include "wire/sections.h"

namespace chainps {

void KnownTables::add_table(const TableRecord& table) {
  TableRecord& known = tables_.try_emplace(table.id, table).first->second;
  if (table.get_version() > known.get_version()) known = table;
  has_altered_table_ |= table.get_version() > 0;
}

const TableRecord* KnownTables::find_table(TableId table) const {
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? nullptr : &entry->second;
}

void KnownTables::update_fragment(const Buffer& fragment, const ScaledParts& scaled_parts) const {
  if (!has_altered_table_) return;
  for (size_t offset = sizeof(RequestHeader); offset < fragment.size();) {
    auto& section = *reinterpret_cast<SectionHeader*>(fragment.data() + offset);
    offset += section.get_section_bytes();
    const TableRecord* table = find_table(section.table);
    if (table == nullptr || !section.has_gradients()) continue;
    section.definition_version = table->get_version();
    const float rate = table->spec.optimizer.learning_rate;
    if (section.has_flag(kDefaultLearningRate)) {
      section.learning_rate = rate;
    } else if (const ScaledPart* part = find_element(scaled_parts, section.table, &ScaledPart::table)) {
      section.learning_rate = rate == part->scale.declared_rate ? part->learning_rate : rate * part->scale.factor;
    }
  }
}

}  // namespace chainps
